# `validate` scored a forecast of 60 times the traffic as almost exact

- **Found by** an independent test of forecasts.
- **Showed as** a `relative_mae` of 0.79 from `validate --follow`, where the true one was 266.
- **Cause:** the actual value and the forecasts were clipped to 20 deviations from the last value before they were subtracted. A plain `validate` had clipped targets too.
- **Fix:** only training clips. A constant history has no deviation, and so no score: unclipped, one idle cell that wakes would add 10^30 to every mean.
  Once a series' last value has changed, as a partial total does, `--follow` scores each of its values only after another follows.
- **Test:** the last three tests of `tests/forecasting/test_live_accuracy.py`, and `test_validation_has_unclipped_targets_and_no_constant_history` in `tests/forecasting/test_outliers.py`.
- **Cost:** a validation's loss is higher on spiky traffic, and its curve has a step at the upgrade.
