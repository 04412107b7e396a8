# `rollback --retrain` failed on an old batch schema after the commit

- **Found by:** the independent test of updates and rollbacks.
- **Symptom:** Exit code 1 with a dtype error, a committed rollback, and 0 of 21 batches submitted.
- **Cause:** The batches were first checked at their submission.
- **Fix:** The command checks them first. An update cancels a rollback that it precedes, and counts waiting batches as queued.
- **Test:** `test_refused_or_interrupted_rollback_leaves_the_job_unchanged` in `tests/operations/test_rollback.py`.
- **Cost:** The command reads the batches before the replay.
