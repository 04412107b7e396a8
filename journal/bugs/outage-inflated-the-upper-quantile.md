# With `log_scale`, a short outage raised `q0.9` by a factor of 10^8

- **Found by** an independent test of forecasts.
- **Showed as** a `q0.9` of 3.6e17 bytes beside a median of 4.8e8.
- **Cause:** both ends of an interval share the backtest's margin, which is a factor with `log_scale`, and had no bound.
- **Fix:** widening stops at the history's highest value without outliers, or at twice the quantile. A margin for each end would not do: a backtest that starts in an outage misses upward by as much.
  A longer outage also inflated the window's deviation, and so the model's own quantiles. With `log_scale`, one that has ended now counts as a gap, and a history that spans three orders of magnitude limits its forecast to twice its highest value.
- **Test:** `test_missed_outage_or_outlier_widens_no_quantile_beyond_the_traffic` in `tests/forecasting/test_outliers.py`.
- **Cost:** see [the measurements](../forecast-outliers.md#quantiles).
