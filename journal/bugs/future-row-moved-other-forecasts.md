# One cell's wrong clock moved all forecasts

- **Found by** an independent test of forecasts.
- **Showed as** forecasts that started 8 hours late in every cell, beside a plan with empty values.
- **Cause:** empty rows counted as failed polls up to the latest value of any series.
- **Fix:** they count up to the latest value of their own id, or to the median of the series' last times if that is later. Of an even count, the later median counts only if its series has no jump in time, so that this also holds for two cells.
- **Test:** `test_wrong_clock_of_one_cell_moves_no_other_forecast` in `tests/forecasting/test_corrected_values.py`.
- **Cost:** if most series have ended, the forecast of one whose last polls failed continues from its last value, with the right times.
