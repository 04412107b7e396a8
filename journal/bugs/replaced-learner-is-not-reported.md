# An unreachable learner is replaced without a reported failure (open)

- **Found by** a sweep of the simulator: seed 961043, which also fails at 381b7df.
- **Showed as** F1: a learner that reached no worker was cancelled after 2.5 s, and no failure was reported. Training continued.
- **Suspected cause:** `is_start_overdue` ends once the stage has a second holder. The stage was full 0.2 s later, so the learner was cancelled as a healthy one.
- **No fix was attempted.**
- **Test:** `test_replaced_unreachable_learner_is_reported`, expected to fail.
