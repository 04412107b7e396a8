# A waiting rollback was blamed on links

- **Found by** the independent test of operator tools.
- **Showed as** advice to check the links while disks were slow.
- **Cause:** the advice ignored the rollback.
- **Fix:** it names the rollback and the disks.
- **Test:** `test_waiting_rollback_is_not_blamed_on_links`.
