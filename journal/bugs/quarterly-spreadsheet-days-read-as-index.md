# Quarterly spreadsheet days are read as an index (open)

- **Found by** the independent test of the fixes of the feed's times.
- **Showed as** the forecast time `43830.8` instead of `2020-01-01T12:00:00Z` for a `timestamp` column.
- **Cause:** since 9b99776, an interval over 45 marks seconds since midnight. These files were read correctly before.
- **Open:** no fix has been tried. Steps of whole calendar months would show that the numbers are days.
- **Test:** `test_quarterly_spreadsheet_days_are_dates` in `tests/forecasting/test_time_notations.py`, which is expected to fail.
