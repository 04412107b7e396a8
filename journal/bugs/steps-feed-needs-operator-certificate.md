# `feed --steps` cannot always resume with a producer's certificate

- **Found by** the independent test of the operator's tools.
- **Shows as** "certificate 'feed' has role producer, expected operator" at every start of the feed. The operator's certificate continues at the right row. No row is lost or repeated. There are two triggers:
  - The state directory is lost after an update that changed the batch size.
  - 5548648 updated the job, and the feed has moved to `producers` after the upgrade, as the changelog advises.
- **Cause:** `read_logged_sizes` and `has_batch_in_revision` in `cli/feed.py` read each step's revision and row count with `get_commit_record`. `api/permissions.py` reserves `GET /v1/record` for operators.
- **Proposed fix:** permit that route for producers, since a record has digests but no batch and no state. Or add both values to `CommitSummary`.
- **Test:** `test_producer_resumes_steps_from_the_logged_batch_sizes`, expected to fail.

The design in [The feed's position and the identity of files](../feed-identity.md) has since replaced this code and its test.
