# Rows of the category `Average` were dropped if their time was missing

- **Found by** the independent test of the clients.
- **Showed as** missing rows in a table `rating,timestamp,row_id,load`, with one notice of a skipped summary. Many earlier rows had `Average` with a time.
- **Cause:** beside a required time, a label counted as a category only in the first row, or beside a date in the first three. Numeric times and later rows were no evidence.
- **Fix:** once a row of the file has a leading label with a time, the feed stops at that label without one, and `--text-column` feeds it. The first fix [fed grand totals](feed-grand-total-is-fed.md). The read log's existing list of labels keeps up to 64 of them.
- **Test:** `test_category_of_an_earlier_row_with_a_time_is_no_summary` in `tests/feed/test_row_selection.py`.
- **Unchanged:** `Total` without a time is a summary, as the manual says. Of the rows that an earlier release fed, only the first three are evidence, so that a restart and a parse from the file's start give the same rows.
