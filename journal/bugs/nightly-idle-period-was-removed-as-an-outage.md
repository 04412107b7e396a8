# A nightly idle period was removed as an outage

- **Found by** an independent test of the outlier rule, before its release.
- **Showed as** a forecast of 580,000 for a cell that is idle from 01:00 each night, with 5-minute rows and `log_scale`. Release 0.5.0 forecast under 1 from the same weights. A short nightly peak was removed likewise.
- **Cause:** 336 slots of 5 minutes contain one night, and the rule saw only the history.
- **Fix:** the rule compares a deviation with the series' other days and weeks. See [the design](../forecast-outliers.md).
- **Test:** `test_daily_pattern_reaches_the_model_and_other_faults_do_not` in `tests/forecasting/test_outliers.py`.
- **Cost:** a direct call of `predict_values` has no times, and needs `is_outlier` for such a history.
