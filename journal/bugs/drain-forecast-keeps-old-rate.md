# The drain forecast kept an old link rate

- **Found by** the independent test of operator tools.
- **Showed as** an approved deadline that the drain missed.
- **Cause:** a stored rate never decreased.
- **Fix:** each copy measures and replaces it.
- **Test:** `test_drain_forecast_follows_slower_links`.
