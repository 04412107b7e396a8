# `drain --cancel` ended a quarantine

- **Found by:** reading the code, and then shown on real processes with a model that computes wrongly on one host.
- **Showed as:** after `drain A B` and `drain A B --cancel`, the quarantined A was in service again, with no notice.
- **Cause:** `cancel_drain` was an alias of `uncordon_workers`.
- **Fix:** the client reads the status, omits the quarantined workers and names them. That also works with the leader of an earlier release.
  A quarantine that starts between the two requests still ends. The worker's next wrong result is outvoted, and starts another.
- **Test:** `test_cancelled_drain_ends_no_quarantine` in `tests/client/test_client_calls.py`.
- **Cost:** one more request.
