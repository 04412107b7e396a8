# `rollback --retrain` reported batches that a later rollback had skipped

- **Found by:** the independent test of the fix.
- **Symptom:** It printed "98 batches were submitted again" and exited with 0, after 13 were queued.
- **Cause:** It waited until the status counted no remaining batch, which a later rollback also causes.
- **Fix:** It exits with 1, and names the later rollback.
- **Test:** `test_wait_for_retraining_reports_a_later_rollback` in `tests/operations/test_rollback.py`.
- **Cost:** None.
