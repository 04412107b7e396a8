# A trim made a concurrent log copy fail

- **Found by** the independent test of the fix.
- **Showed as** "first_step is 1025, but the log starts at step 1281" in 1 of 29 runs of `log copy` under `log_retention_steps`.
- **Cause:** since a copy starts at the log's first step, the next trim deletes the steps that it reads first.
- **Fix:** the copy starts again at the new first step, up to three times, and then names the cause.
- **Test:** `test_copy_restarts_at_the_first_step_that_a_trim_left`.
