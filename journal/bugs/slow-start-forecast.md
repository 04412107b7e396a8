# The start or a stall of a copy made an ample notice look too short

- **Found by** an independent test of placement. The effect of a stall was a known issue without a reproduction.
- **Showed as** forecasts of up to 1,528 s for drains of under 40 s, and as stalls of up to 4.9 s, on routes of 40 to 600 ms.
- **Cause:** the estimate extrapolated the rate of the last 3 s, also while the window grew from 4 kB, and while the link was down.
- **Fix:** until a window meets a queue or a timeout, the learner marks its estimate as unmeasured and assumes 1 Gbps. The forecast uses the lowest estimate of the last 10 s.
- **Test:** `test_slow_start_of_a_copy_is_no_risk_and_delays_no_step` and `test_short_stall_of_a_copy_does_not_extend_the_forecast` in `tests/simulation/test_drain_plans.py`.
- **Cost:** the forecast shows a link that slows down during a copy up to 10 s later. The step delay and the choice of another server do not wait for that.
