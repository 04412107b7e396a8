# Repeated hangs looked like a slow batch

- **Found by** sweeps of the simulator: seed 2840286 at 6151249, and seed 550029 at 28d2213.
- **Showed as** P4: both executors of a stage hung in one step and were restarted. Another call of that step then hung, and nothing
  interrupted it. On real processes the step had not committed after 70 s, and now takes 21.6 s.
- **Cause:** a holder restarted once for each step, and took any later slow call for a recurrence. The other holders also tripled the time
  for which all had hung, as if it were the duration of a slow call.
- **Fix:** the watchdog identifies calls. One that returns after its restart had hung, so the holder may restart the next slow call too.
  One that is slow again ends the restarts of that step, as before. A holder that restarted because another had hung discards the shared
  duration, and the leader requests no restart unless a call is slow on all holders or has hung. A requested restart reports no `model_error`.
- **Tests:** `test_second_call_that_hangs_in_a_step_is_restarted`, `test_slow_call_is_left_running_after_another` and
  `test_both_holders_hang_twice_in_one_step`.
- **Cost:** a slow call after a hang in the same step takes 10 s longer.

## The same call hangs again after its restart

In seeds 550029 and 5893011, one call hung twice on one of two holders, with no spare. The second attempt had a timeout of 60 s. If the call hung
twice on all holders, it had none. Seeds 890218 and 5592519 are such cases: both holders of a stage hung, and the one that restarted hung again.

No schedule of timeouts keeps P4 here. A call that needs over 30 s ends only in an attempt of over 30 s, and until it ends, a worker
observes the same as in a hang. CPU time does not separate the two ([slow-calls.md](../slow-calls.md)). Two concurrent attempts would, but need a
second executor's memory. An attempt that gave the second try 20 s too only moved the limit, and slowed a slow server, so it was not kept:

| Simulated step time, if on one holder | Timeouts of 20, 60, 180 s | 20, 20, 60 s |
|---|---|---|
| The call takes 25 s | 45 s | 66 s |
| It hangs twice | 80 s | 41 s, and the seed passes |
| It hangs three times | over 200 s | 101 s |

That table's second schedule was later chosen after all, with a doubling third timeout ([progress-clocks.md](../progress-clocks.md#an-executor)). `test_same_call_hangs_twice` tests it.
A third hang stays open. It is no limit on a server that has the memory for a second executor.
