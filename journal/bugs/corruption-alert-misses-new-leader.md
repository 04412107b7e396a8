# The corruption alert missed a new leader's count

- **Found by** the independent test of operator tools.
- **Showed as** no alert after a power loss.
- **Cause:** each leader starts a new series, which has no increase.
- **Fix:** a recording rule joins the series, also for non-finite steps.
- **Test:** `test_corruption_alert_fires_under_new_leader`.
