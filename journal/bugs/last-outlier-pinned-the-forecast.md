# After one outlier in the last row, the whole forecast stayed at the outlier

- **Found by** an independent test of forecasts.
- **Showed as** forecasts of 48 times the traffic. With `log_scale`, a last value of 0 did the reverse.
- **Cause:** the last value is a window's offset, and the usual level was clipped to 20 deviations from it.
- **Fix:** a forecast [treats an outlier as a gap](../forecast-outliers.md), from a snapshot and on the fleet.
- **Test:** `test_outlier_is_forecast_as_a_gap_is` in `tests/forecasting/test_outliers.py`.
- **Cost:** a real jump of over twice the usual range is followed from its fourth slot on.
