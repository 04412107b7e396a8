# The forecaster skips labelled rows that have a time in `--time-column`

- **Found by** the independent test of the feed's fixes.
- **Showed as** a forecast from time 280 instead of 300 for the series `Average` of a table `site,poll,t,traffic`, with `--time-column poll --id-column site`. The column `t` was empty in the last 20 polls. The only notice was that of a skipped summary row. 65432810 uses all rows.
- **Cause:** since 0c33568e, `requires_times` makes a label without a time a summary, even if earlier rows have it with one. `SummaryFinder` finds the time by the columns' names and dates, and ignores `--time-column`.
- **Failed attempt:** keeping every row with a number in `--time-column` [fed a total](forecaster-uses-total-with-stated-time.md), and was undone. Keeping it only if an earlier row has its label passes both tests, but has not run on the real programs or across an upgrade.
- **Test:** `test_forecaster_keeps_a_labelled_row_that_has_its_stated_time` in `tests/known_bugs/test_feed_members_and_labels.py`, an expected failure with a passing control.

The design in [A stored schema for CSV input](../feed-schema.md) has since replaced this code and its test.
