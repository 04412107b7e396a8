# `local_date,time_utc,sunrise` took its clock time from `sunrise`

- **Found by** the independent test of the feed's fixes.
- **Showed as** a refusal of a file that was read before b2e216a.
- **Cause:** a column that names another zone than the date's was ranked after every other column of clock times.
- **Fix:** a name like `time` ranks first, as it did before. The zone only decides between columns of equal rank.
- **Test:** `test_column_named_like_a_clock_precedes_other_clock_times_in_any_zone` in `tests/forecasting/test_descriptive_columns.py`.
