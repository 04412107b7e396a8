# A bad sector in a pending batch or a store copy kept a coordinator down

- **Found by** the independent test of coordinators.
- **Showed as** a start that repeated the failing read every second.
- **Cause:** only the log treated `EIO` as damage.
- **Fix:** an unreadable batch counts as damaged, and is fetched again. An unreadable copy of the store is renamed, and rebuilt like a damaged one. Neither is emptied at the start, since the error can be transient.
- **Test:** `test_coordinator_starts_with_an_unreadable_file`, `test_unreadable_batch_survives_a_transient_error`.
- **Cost:** a start reads each copy of the store twice.
