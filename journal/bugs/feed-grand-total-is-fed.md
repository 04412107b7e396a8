# A grand total without a time was fed if earlier totals had one

- **Found by** the independent test of the feed's fixes.
- **Showed as** a last row `LEEDS Total,,200` in a model's batch, with no notice, in a report with a dated `LEEDS Total` for each day. The forecaster stopped at such a row with `column 'time' is empty`.
- **Cause:** since fcd03df1, a label was a category once a row had it with a time. Its parent skipped and named the row. Release 5548648 did not skip it.
- **Fix:** such a row is ambiguous. For a model that takes rows, the feed stops and names both readings. It continues once the line is deleted, or with `--text-column`, which changes no earlier row. The forecaster cannot use the row, so it skips and names it. The read log's format is unchanged.
- **Cost:** a table with such a category needs `--text-column`, and each such total must be deleted.
- **Test:** `test_grand_total_after_timed_totals_is_not_fed`, `test_forecaster_skips_a_grand_total_after_timed_totals` and `test_category_of_an_earlier_row_with_a_time_is_no_summary` in `tests/feed/test_row_selection.py`.
- **Unchanged:** a label in the first row, or beside a date in the first three, is a category, so its grand total is fed. If an unreleased build has skipped such a row, a parse from the file's start stops at it. Delete the line then, since `--text-column` would shift the later rows.
