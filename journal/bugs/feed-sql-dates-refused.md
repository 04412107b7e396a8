# SQL dates were refused or misread by their first three rows

- **Found by:** The independent test of the fixes, and a comparison of 1,500 generated sources.
- **Symptom:** `date,rop_start,cell,load` with three cells was refused. Daily rows with an unknown id took the clock of a peak, and a first file with one poll at 23:00 was put at midnight.
- **Cause:** Two sampled rows with one date, equal ids and different clocks were the evidence. That is too rare in valid files, and too weak in others.
- **Fix:** That rule is removed. In the first read of a file, all dates must be at midnight, over 40% of the rows must repeat the date of their series, and the clock must move in one direction in over 75% of those. Later files inherit the result, so a new day's first poll needs no evidence.
- **Test:** `test_sql_date_takes_the_clock_time_of_its_row` and `test_first_file_decides_that_later_polls_have_sql_dates` in `tests/forecasting/test_midnight_rows.py`.
- **Regression:** At first only the first file decided, and needed three polls. The independent test of the fixes found that a shorter one disabled the clock for good. Two polls now suffice, in any file (`test_short_first_file_does_not_disable_sql_dates`).
- **Open:** A single first poll has the bytes of a timestamp beside a local hour. If a later file disproves that reading, the feed stops.
- **Expected to fail:** `test_single_first_poll_of_a_time_column_takes_its_hour`.
