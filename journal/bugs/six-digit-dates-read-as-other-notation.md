# Some six-digit dates are still misread (open)

- **Found by** the independent test of the fixes of the feed's times.
- **Showed as** a first forecast in 2013 for the months `190101` to `201201`, and in 2010 for the days `201001` to `201030`. With one time of 0, 120 days had 241,012 slots. These files were also misread before 9b99776.
- **Cause:** `YYYYMM` is tested first, and `YYYYWW` wins unless the numbers skip to a next month. Placeholders are omitted only beside Unix times, and one invalid date makes the series an index.
- **Open:** no fix has been tried. The days of one month are also valid weeks, so only the column's name or a refusal can decide.
- **Tests:** `test_dates_with_a_short_year_equal_their_long_form` and `test_placeholder_among_six_digit_dates_is_omitted` in `tests/forecasting/test_time_notations.py`, which are expected to fail.
