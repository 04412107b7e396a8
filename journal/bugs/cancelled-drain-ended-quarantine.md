# `drain --cancel` ended a quarantine

- **Found by:** reading the code, and then shown on real processes with a model that computes wrongly on one host.
- **Showed as:** after `drain A B` and `drain A B --cancel`, the quarantined A was in service again, with no notice.
- **Cause:** `cancel_drain` was an alias of `uncordon_workers`.
- **Fix:** the client reads the status, omits the quarantined workers and names them. That also works with the leader of an earlier release.
  A quarantine that started between the two requests still ended. So the command now has `keep_quarantines=true`, and the leader skips
  such workers in the transaction that applies it. That is a query parameter, because an earlier release ignores one and refuses a new field of the body.
  With such a leader, the race remains.
- **Test:** `test_cancelled_drain_ends_no_quarantine` in `tests/client/test_client_calls.py`, and
  `test_cancelled_drain_ends_no_quarantine_that_starts_meanwhile` in `tests/faults/test_corruption.py`, on real processes.
- **Cost:** one more request.
