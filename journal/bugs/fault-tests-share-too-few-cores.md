# A sharded fault test fell behind its feed beside the other cluster tests

- **Found by** `make test` on 32 cores of a Xeon at 2.8 GHz.
- **Showed as** no steady state within 60 s in `test_holder_crash_in_each_phase_of_a_commit[sharded]`. The job had its holders, and committed 4.3 steps a second against a feed of 5.
- **Cause:** on that CPU, the test's step has little margin even on idle cores. In one run each, it took 166 ms at `39ddf362` and 181 ms now, of a period of 200 ms.
  The workers' CPU time was equal: 92 to 99 ms a step, against 93 to 100. Fourteen other tests ran at the same time.
- **Fix:** the fault tests run after the others, on eight cores each. No test's limit, timing, workload or seed has changed.
- **Not settled:** whether the 15 ms are noise, or a cost of the fixes.
- **Cost:** `make test` takes about a quarter of an hour longer.
