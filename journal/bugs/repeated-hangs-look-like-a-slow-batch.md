# Repeated hangs of every holder look like a slow batch (open)

- **Found by** a sweep of the simulator: seed 2840286 at 6151249.
- **Showed as** P4: both executors of a stage hung in step 6, were restarted, and hung again in the same step. Nothing interrupted them again.
- **Cause:** a call that is slow on every holder, also after one restart, is left running, since a large batch looks the same.
- **Not fixed:** any rule that resumes within 30 s also interrupts a call that needs longer, which then never ends. Restarts at growing
  intervals would end the stall, but miss P4 too, and would lengthen each slow step. They were not built.
- **Test:** `test_both_holders_hang_twice_in_one_step`, expected to fail.
- **Related, not analyzed:** in seed 550029, interrupted executors halt the job with `model_error`, which outlasts the faults by over 30 s. `test_executor_hangs_cause_no_lasting_model_error` is expected to fail.
