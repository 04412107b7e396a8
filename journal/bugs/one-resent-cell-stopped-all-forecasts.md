# Corrected rows of one cell ended serving and training for all cells

- **Found by** an independent test of forecasts.
- **Showed as** an exit status of 1 from `feed --follow` and `forecast --follow`, after one cell of 100 had sent 24 rows again.
- **Cause:** a collision in any one series raised the error that asks for an id column.
- **Fix:** that error needs most series of the metric. Otherwise the series uses its last values, if at most half of its times have two and the new ones fit their neighbors. If not, it is named and left out.
- **Test:** `test_cell_that_sends_rows_again_has_the_new_values` and `test_two_devices_with_one_id_are_left_out_unless_most_ids_have_two` in `tests/forecasting/test_corrected_values.py`.
- **Cost:** a second device with similar values that has recently begun to share one cell's id counts as corrections, with a notice.
