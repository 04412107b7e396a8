# A site's zone or a busy hour changed the time of a row

- **Found by** the independent test of clients.
- **Showed as** forecasts that were four hours late for `Time (UTC),timezone`, and 186 values in 214 slots for 200 rows of `date,busy_hour`.
- **Cause:** any column of zones or clock times completed the time.
- **Fix:** a title with UTC or GMT precedes a zone column. A column that is named like a peak is no clock. `date_utc` and `local_date` prefer a clock that does not name the other zone. Rows that an earlier release has fed are verified by its rules.
- **Rejected:** testing whether the first three dates differ misses a daily report with several sites, and would read the files of one series differently.
- **Limits:** a daily report's only column of clock times still applies if it has another name. A plain `date` takes the first of `time_utc` and `time_local`, since its own zone is not stated. A first read of `2024-06-14,10:00,12:00` is equal for both zones of the date. Deciding at the first change of date was not tried: the read log would need a new field for that decision. A refusal would stop the files whose first column is the right one.
  `tests/forecasting/test_time_notations.py` has expected failures for the README's known issues among these.
- **Also:** a failed poll that is logged as 2^64-1 was an increase of 1.8e19. It is now a gap, as -1 is.
- **Test:** `tests/forecasting/test_descriptive_columns.py`.
- **Cost:** a table with several rows a day that only `peak_time` tells apart is now refused.
- **Expected to fail:** `test_plain_date_takes_the_clock_time_that_changes_with_it`.
