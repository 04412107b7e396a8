# An interrupted rollback committed without its `--retrain`

- **Found by:** the independent test of updates and rollbacks.
- **Symptom:** After Ctrl-C, the rollback committed, skipped 10 queued batches and retrained none. The command printed nothing.
- **Cause:** The command sent no cancellation, and it submitted the batches itself after the commit.
- **Fix:** The command cancels, and prints the result. The step starts only on a request of the command, and its commit stores the steps to retrain.
- **Test:** `test_rollback_does_not_commit_after_its_command_ends_during_the_download` in `tests/coordinator/test_rollback_requests.py`, and `tests/operations/test_rollback.py`.
- **Cost:** None.
