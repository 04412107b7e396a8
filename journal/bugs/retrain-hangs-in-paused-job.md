# `rollback --retrain` never returned in a paused job

- **Found by:** the independent test of updates and rollbacks.
- **Symptom:** It waited without output after 1,024 of 1,100 batches, and Ctrl-C dropped the rest.
- **Cause:** The command submitted the batches itself, without a timeout.
- **Fix:** The leader queues them. The command returns once a job that does not train takes no more, and says how many wait.
- **Test:** `test_leaders_retrain_every_batch_once_without_the_command_and_no_trim_deletes_one` in `tests/coordinator/test_rollback_requests.py`.
- **Cost:** None.
