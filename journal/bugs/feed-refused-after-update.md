# The feed was refused after an update of the batches

- **Found by:** The independent test of updates.
- **Symptom:** After an update changed `build_batch` or `batch_rows`, every restart exited 1.
- **Cause:** The restart rebuilt the last batch with the new model, and the cluster found it different.
- **Fix:** The checkpoint records the job's revision. After a change, the last batch is not compared and `--rows-per-batch` may differ. `--steps` asks the log whether its last batch precedes the update.
- **Test:** `test_feed_continues_after_an_update_that_changes_the_batches` in `tests/feed/test_file_identity.py`.
- **Cost:** The first restart after an update does not notice a changed `--seed`.
