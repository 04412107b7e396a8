# A spare with an old disk replayed for minutes instead of copying

- **Found by** an independent test of the workers.
- **Showed as** no commit for over 30 s after one crash, and for 103.6 s in the simulator.
- **Cause:** a learner estimated its replay from the compute time alone. Each replayed step also syncs its step record, which takes far longer for a small model.
- **Fix:** the estimate adds the median latency of the last five writes for each missing record. The time for their bytes is left out, since a copy would be as slow on that disk.
- **Test:** `test_crash_with_a_stale_spare_whose_syncs_take_longer_than_its_steps`.
- **Cost:** such a spare downloads the state.
