# An error advised `--id-column` for a column of clock times

- **Found by** a review of files with one poll each, whose dates have `00:00:00` and whose clock time is in `rop_start` or `hour`.
- **Showed as** two suggestions, of which neither gives the hourly series. One makes a daily series of each hour, and the other ends in a further refusal. Neither averaged hours into days.
- **Cause:** one poll does not show that the clock belongs to the date, so the column was tested as a hidden id.
- **Fix:** if all dates are at midnight and the column is named like a clock, the error first names the columns to rename.
- **Test:** `test_error_for_files_with_one_poll_names_the_columns_to_rename` in `tests/forecasting/test_midnight_rows.py`.
- **Cost:** none.
