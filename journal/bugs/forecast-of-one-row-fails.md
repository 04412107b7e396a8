# `forecast` failed for one series if the model used `squeeze()`

- **Found by** the independent test of clients.
- **Showed as** "get_forecast returned shape [12]", after the job had trained and validated.
- **Cause:** the forecaster passed a single row, which training avoids for such a model.
- **Fix:** a single row that fails is repeated beside a copy of itself, and beside a random row. If both give one forecast, that is the result. Otherwise the error stays,
  since a model that mixes rows would forecast from the padding.
- **Test:** `test_model_that_squeezes_forecasts_one_row`.
- **Cost:** two more calls, only after that error.
