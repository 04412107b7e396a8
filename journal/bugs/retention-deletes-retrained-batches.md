# Log retention deleted batches that `rollback --retrain` had yet to submit

- **Found by:** the independent test that recorded every request.
- **Symptom:** With `log_retention_steps`, 427 of 1,000 batches were submitted again, and 331 others were deleted on every coordinator.
- **Cause:** The command read each batch only when it submitted it, and nothing held the log.
- **Fix:** The rollback's commit stores the steps, the leader queues them from its log, and a trim that would delete one is refused.
- **Test:** `test_leaders_retrain_every_batch_once_without_the_command_and_no_trim_deletes_one` in `tests/coordinator/test_rollback_requests.py`, and the simulator's seeds from 4,000,000.
- **Cost:** `data/settings` has new fields, and retention waits for the retraining.
