# A job with batches and no members never started

- **Found by** the independent test of coordinators.
- **Showed as** restarted coordinators that still waited 45 s after every worker had reported.
- **Cause:** after the first batch, the start gate waited only for members, and there were none.
- **Fix:** while the copy has no member, the gate waits for the configured workers.
- **Test:** `test_coordinators_restart_before_first_worker`.
- **Cost:** none.
