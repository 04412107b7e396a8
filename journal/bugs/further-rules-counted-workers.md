# Further rules counted workers instead of servers

- **Found by** the independent test of the core, as a lead, and by the review of the fix for [shards](one-server-confirms-its-own-shard.md).
- **Showed as** a delayed commit, when three workers of one server disagreed with two other servers. The other cases were found by reading.
- **Cause:** the search for a commit chose the largest group of workers, and only then counted its servers. Two workers of one server also made a slow batch, ended `recover`,
  made a stage ready for a rollback, halted a sharded job with `model_error` (four of them), and exempted a shard that is computed once from the check of its worker's state.
- **Fix:** each of these rules counts servers. The simulator's check of computations does too.
- **Test:** `tests/coordinator/test_shared_host_votes.py`.
- **Cost:** `recover` waits for a second server where the stage needs one to commit.
