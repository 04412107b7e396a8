# The forecaster skips labelled rows that have a time in `--time-column`

- **Found by** the independent test of the feed's fixes.
- **Showed as** a forecast from time 280 instead of 300 for the series `Average` of a table `site,poll,t,traffic`, with `--time-column poll --id-column site`. The column `t` was empty in the last 20 polls. The only notice was that of a skipped summary row. 65432810 uses all rows.
- **Cause:** since 0c33568e, `requires_times` makes a label without a time a summary, even if earlier rows have it with one. `SummaryFinder` finds the time by the columns' names and dates, and ignores `--time-column`.
- **Fix:** for the forecaster, an empty column that is named like a time does not make a row a summary if `--time-column` has a number in it.
- **Cost:** a summary that also adds up `--time-column` is a row in such a table. If an earlier build skipped a row that is now kept, a parse from the file's start reports that the fed rows differ.
- **Test:** `test_forecaster_keeps_a_labelled_row_that_has_its_stated_time` in `tests/feed/test_row_selection.py`.
