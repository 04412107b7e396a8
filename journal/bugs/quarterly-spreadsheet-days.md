# Quarterly spreadsheet days were read as an index

- **Found by** the independent test of the feed's fixes.
- **Showed as** the forecast time 43830.8 for fractional spreadsheet days in `timestamp`. A regression of 9b99776.
- **Cause:** any interval over 45 was taken for seconds since midnight.
- **Fix:** such times remain days if the existing test for calendar months accepts them.
- **Limits:** a constant interval such as 91 days remains an index. Its forecast times are the right spreadsheet days, but are written as numbers.
- **Test:** `test_quarterly_spreadsheet_days_are_dates` in `tests/forecasting/test_time_notations.py`.
