# A drain stalled a job with long steps

- **Found by** the independent test of workers.
- **Showed as** a stall of 9.4 s beyond a step of 14 s.
- **Cause:** any step that had run for 10 s counted as stuck, so the holder left in its middle. With a backlog, the successor also stays as far behind as it started, and the throttle recovered only 0.32 s of that in each step.
- **Fix:** a step is stuck after three step times. While a leaver waits only for its successor, steps of over 4 s are delayed by up to 4 s each. The leaver stays in such a step until 3 s before its deadline.
- **Test:** `test_drain_during_a_long_step`.
- **Cost:** the drain takes up to four steps. A deadline that allows fewer leaves the rest of the lag as one stall: 20 s with steps of 25 s and a deadline of 60 s, in the simulator.
