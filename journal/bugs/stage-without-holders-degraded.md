# A stage without holders was degraded

- **Found by** the independent test of operator tools.
- **Showed as** `degraded` for 4 s before the halt.
- **Cause:** no state covered the wait before a halt.
- **Fix:** the state `unresponsive`.
- **Test:** `test_stage_without_holders_is_never_degraded`.
