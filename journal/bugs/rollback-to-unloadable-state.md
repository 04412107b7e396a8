# A rollback to a state that the current revision cannot load halted the job

- **Found by:** the independent test of updates and rollbacks.
- **Symptom:** After an update had shortened `OneCycleLR`, the job halted with `model_error` until the command's timeout.
- **Cause:** Nothing tried the state with the current revision, and the leader ignored the holders' errors.
- **Fix:** The command loads every stage first. The leader cancels the rollback at a holder's error.
- **Test:** `test_refused_or_interrupted_rollback_leaves_the_job_unchanged` in `tests/operations/test_rollback.py`.
- **Cost:** The command builds each stage once more.
