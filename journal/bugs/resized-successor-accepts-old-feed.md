# A successor from weights without metadata accepts the old feed

- **Found by** the independent test of the operator's tools.
- **Showed as** 80 of 80 rows trained again, when the feed started before `log resubmit`.
- **Cause:** `save_file` drops the export's metadata by default, and the feed's guard applied only to exports.
- **Partial fix:** the check for an unfinished `log resubmit` now applies to every job with an `initial_snapshot`. The procedure says to keep the metadata.
- **Open:** before `log resubmit` starts, the job and the state directory equal those of a second fine-tuning run from a pretrained file. Refusing both would break such programs, which the releases accept.
- **Test:** `tests/feed/test_successor_guard.py`.
- **Cost:** two more requests at the start of a feed.
- **Expected to fail:** `test_successor_from_weights_without_metadata_refuses_the_old_producer`.

The design in [The feed's position and the identity of files](../feed-identity.md) has since replaced this code and its test.
