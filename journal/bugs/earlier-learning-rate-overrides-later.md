# A `learning-rate` during a cancelled rollback overrode a later one

- **Found by:** the independent test of updates and rollbacks.
- **Symptom:** The last command gave 0.01, and the steps used 0.5.
- **Cause:** The pending rollback postponed the first command by a step, so the second got an earlier step.
- **Fix:** A pending rollback postpones no control. If the control changes the rollback's step, that step starts again.
- **Test:** `test_last_learning_rate_applies_from_the_first_step_after_a_pause` in `tests/coordinator/test_rollback_requests.py`.
- **Cost:** None.
- **The first reproduction** no longer reaches its trigger: it waits for the batch that a pending rollback queued, and a rollback now only reserves its step.
  Without that wait, it passes on real processes, and all five steps use 0.01.
