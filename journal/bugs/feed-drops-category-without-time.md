# A row of the category `Average` is skipped if its time is missing (open)

- **Found by** the independent test of the clients.
- **Showed as** 14 of 100 rows of `rating,timestamp,row_id,load` not fed, with exit 0 and one notice about a summary row. The rating `Average` was in 10 earlier rows that had a Unix time. 5548648 feeds all rows.
- **Cause:** `SummaryFinder` learns categories only from the first three rows. After the first row it needs a cell that `is_date` accepts, which a numeric time is not. `RowHistory` records nothing in a table with a required time.
- **Proposed fix:** count a numeric time like a date in the sample, and record in `RowHistory` the labels of later rows that have a time. Feed a row with such a label, or stop and name both readings.
- **Test:** `test_category_of_earlier_rows_is_fed_without_its_time` in `tests/known_bugs/test_feed_inputs.py`, an expected failure with a passing control.
