# The forecaster used a total that had a number in `--time-column`

- **Found by** the independent test of the feed's fixes.
- **Showed as** a forecast of 210,938 at time 44851 instead of 1,047 at time 300, with no notice of the row. The table `weekday,date,poll,traffic` had 300 rows and then `Total,,44850,300000`, and the option was `--time-column poll`. With an empty `poll`, the total is skipped. 65432810 skips it in both cases, and 5548648 uses it too. With the label in an id column, the total is a series that is too short to be used.
- **Cause:** with b2217d2e, `SummaryFinder.find_label` took every row with a number in `--time-column` for data, even if no earlier row had its label.
- **Fix:** that commit was undone, which reopens [the skipped rows](forecaster-skips-rows-with-stated-time.md).
- **Test:** `test_total_with_a_number_in_the_time_column_is_not_fed` in `tests/forecasting/test_summary_times.py`.
