# `renew` was stuck after the expiry

- **Found by** the independent test of the operator's tools.
- **Showed as** a second run that always failed.
- **Cause:** etcd answers no probe without a majority.
- **Fix:** at the first step, a silent member with an expired authority does not block.
- **Test:** `test_renewal_continues_after_expiry`.
