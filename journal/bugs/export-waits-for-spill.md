# An export just after another pin stalls training on slow disks

- **Found by** a search in the simulator for [the same mistake elsewhere](drain-after-export-waits-for-checkpoint.md). It was not run on real processes.
- **Showed as** stalls of 6.5 to 10.8 s if an export started 3 s after a drain, and of 24 s 3 s after another export, with writes of 15 s.
  With 9 s between the two, the stall was 4.8 s if every checkpoint write gave up its memory.
- **Cause:** a holder's memory fits one pinned image. A further copy waits until that is spilled, but an export gets its pin at once, so updates wait for the spill.
- **No fix was attempted.** An export needs one step on all stages, so a holder that defers its pin makes every stage choose again.
- **Fixed later** by [the reconciler](../reconciler.md#each-outage).
- **Test:** `test_planned_changes.py::test_export_during_a_copy_with_slow_disks`.
