# Monthly forecasts kept the last day of February

- **Found by** the independent test of clients and input files.
- **Showed as** forecasts on the 28th, for data on the 30th of each month that ended in February.
- **Cause:** the day came from the last row alone.
- **Fix:** if that row is a month's last day, the latest row that is none can supply a later day.
- **Test:** `test_monthly_series_that_ends_in_february_keeps_its_day`.
- **Cost:** none.
