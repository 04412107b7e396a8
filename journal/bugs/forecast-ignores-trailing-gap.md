# `forecast` wrote past times after rows without a value

- **Found by** the independent test of clients and input files.
- **Showed as** a forecast that ended before the table did, for a column whose last 24 cells were empty.
- **Cause:** only observations were stored, so a series ended at its last value. So did a counter whose last poll was a reset.
- **Fix:** `load_series` records each series' last row. The forecast starts there, and a notice names the series. Rows after the
  last value of all series do not count, since exports often have empty rows for the rest of the day.
- **Test:** `test_forecast_follows_trailing_rows_without_a_value` and `test_forecast_follows_the_reset_of_a_counter`.
- **Cost:** after a gap longer than `context_length`, the model's input is constant. The feed and `evaluate` are unchanged.
