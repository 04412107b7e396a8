# Monthly forecasts had wrong times

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** The interval was constant.
- **Fix:** Months are counted by the calendar.
- **Test:** `test_monthly_series_continues_with_the_next_month`.
