# Seconds with an interval of 61 s were read as months

- **Found by** the independent test of [the fix for quarterly spreadsheet days](quarterly-spreadsheet-days.md). A regression of 63a1a6b; 5548648 misread the file too.
- **Showed as** a forecast in 2018 for seconds since midnight with an interval of 60.9 s.
- **Cause:** the test for months allows four days of deviation, so any interval near a multiple of 30.44 passed.
- **Fix:** the steps must fit the lengths of the calendar's months better than a constant interval.
- **Test:** `test_seconds_with_the_interval_of_months_are_no_spreadsheet_days` and the next in `tests/forecasting/test_numeric_times.py`.
- **Cost:** a feed of such a file that an unreleased build started can [stop at the upgrade](version-5-log-has-other-time-rules.md).
