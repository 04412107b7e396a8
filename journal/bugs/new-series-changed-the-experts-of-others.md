# With experts, a new series changed the forecasts of the others

- **Found by** a search for other ways in which one series affects another.
- **Showed as** other forecasts for the same history, once a series with an earlier name was added.
- **Cause:** a row's index in its batch selected its expert.
- **Fix:** in forecasts and in `evaluate`, a checksum of the series' name selects it. Training is unchanged, and gives every expert rows of all series.
- **Test:** `test_further_series_changes_no_forecast_of_a_model_with_experts` in `tests/forecasting/test_outliers.py`.
- **Cost:** such a model's forecasts change once at the upgrade. A direct call of `predict_values` without `series_digests` still routes by index.
