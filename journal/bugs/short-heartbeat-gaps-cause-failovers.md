# Short gaps in all heartbeats caused failovers on saturated links

- **Found by:** `test_saturated_links.py`, after a change of the coordinators altered the simulator's random draws.
- **Symptom:** With no fault, healthy holders were routed around, and the repeated streams slowed steps from 2 s to 9 s. The
  test's workload did that in 2 of 30 seeds at `5548648`.
- **Cause:** A holder is unresponsive after 0.25 s, but only gaps over 0.5 s counted as evidence that the links are saturated.
- **Fix:** Every gap that can cause that verdict counts. Seeds with a false switch fell from 9 of 30 to 9 of 60. In 3 of 60, the
  workers' own deadlines still start the slowdown, which is the open part of [saturated links](../saturated-links.md#open).
- **Test:** `tests/simulation/test_saturated_links.py`, unchanged.
- **Cost:** For 10 s after most holders had a gap of over 0.25 s, a crash is noticed that much later.
