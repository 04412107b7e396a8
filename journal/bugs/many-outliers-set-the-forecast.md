# Nine outliers, two bursts or two outages still set the forecast

- **Found by** an independent test of the outlier rule.
- **Showed as** forecasts of 640 to 120,000 times the traffic after values of 10^6 times, and an error of 68% after two outages with `log_scale`.
- **Cause:** the usual range omitted only eight values, and any two runs counted as periodic.
- **Fix:** runs in up to a tenth of the slots, and up to four outages, are gaps unless they recur. See [the design](../forecast-outliers.md).
- **Test:** `test_outlier_is_forecast_as_a_gap_is` in `tests/forecasting/test_outliers.py`.
- **Cost:** preparing a history took 28 to 43 µs instead of 23, and 0.2 to 0.4 ms instead of 0.07 with outliers, on a loaded machine.
