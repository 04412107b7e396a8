# A stall across a coordinator restart was too short

- **Found by** the independent test of operator tools.
- **Showed as** 19 s for a stall of 52 s.
- **Cause:** the process timed it from its own start.
- **Fix:** the store has the time at which the empty queue got a batch. The first step, and the first after a resume, are still timed from the restart.
- **Test:** `test_stall_across_coordinator_restart_has_full_duration`.
