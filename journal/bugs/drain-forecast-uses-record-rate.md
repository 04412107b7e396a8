# The drain forecast used the rate of step records

- **Found by** the independent test of workers.
- **Showed as** a forecast of 1,346 s for a drain of 1 s.
- **Cause:** any download counted as a measurement.
- **Fix:** only a copy of 256 MiB, or of half the largest stage, counts.
- **Test:** `test_drain_forecast_after_holder_restart`.
