# An update could cancel the copy that a stuck step waited for

- **Found by:** the simulator.
- **Symptom:** An update that lowered the target of holders removed the learner. The workaround deferred every update while a learner was behind.
- **Cause:** Surplus learners were cancelled by count alone.
- **Fix:** A stage that got an extra holder for the running step keeps its learners, and the workaround is gone.
- **Test:** `simulation/test_update_overlaps.py`, `lower_holder_target_keeps_the_copy_that_a_stuck_step_waits_for`.
- **Cost:** None.
