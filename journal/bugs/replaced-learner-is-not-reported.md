# An unreachable learner was replaced without a reported failure

- **Found by** a sweep of the simulator: seed 961043, which also fails at 381b7df.
- **Showed as** F1: a learner that reached no worker was cancelled after 2.5 s, and no failure was reported. Training continued.
- **Cause:** `is_start_overdue` ends once the stage has a second holder. The stage was full 0.2 s later, so the learner was cancelled as a healthy one.
- **Fix:** the leader remembers an overdue start until the copy starts, and reports the failure if the learner is replaced before that.
  Placement does not read the new field.
- **Test:** `test_replaced_unreachable_learner_is_reported`.
