# `safe-to-stop` counted a holder that was cut off

- **Found by** the independent test of operator tools.
- **Showed as** 17.7 s without a commit after an approved stop.
- **Cause:** a heartbeat counted as the ability to commit.
- **Fix:** a holder counts once both adjacent stages have answered it [after the request](../false-health-reports.md#evidence-that-is-newer-than-the-request).
- **Cost:** optional fields in views and heartbeats, and a refusal takes up to 5 s.
- **Test:** `test_safe_stop_beside_cut_off_holder`.
