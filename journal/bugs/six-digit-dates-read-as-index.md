# Dates with six digits were read as an index

- **Found by** the independent test of clients.
- **Showed as** 10,791 slots for 600 days such as `240614`.
- **Cause:** only longer numbers were tested for being dates.
- **Fix:** a series whose numbers are all valid dates, and that has the jumps of a calendar or a column named like `date`, has dates. Most such numbers are also valid as `DDMMYY`. The reading in which the rows are sorted decides, and then the one that advances by days rather than years. Otherwise the feed asks for `--date-order ymd`. Dates that end with the year are refused, since the checks of counters and ids sort by the number.
- **Rejected:** deciding from a file's first three rows would refuse an index that starts at 100101, and change logged row checksums.
- **Limits:** a `YYMMDD` series that ends before 2010 has at most five digits, as spreadsheet days do, and [needed another rule](six-digit-dates-read-as-other-notation.md).
  `tests/forecasting/test_time_notations.py` has expected failures for the README's known issues among these.
- **Test:** `test_six_digit_dates_equal_their_long_form` in `tests/forecasting/test_numeric_times.py`.
- **Cost:** an index of at least nine values that are all valid dates is read as dates if it has such a jump.
