# `forecast --job` failed if `get_forecast` used a stored layer

- **Found by:** the independent test of clients.
- **Symptom:** It raised `AttributeError`.
- **Cause:** Each stage was built by another instance of the model.
- **Fix:** One instance builds the stages and forecasts.
- **Test:** `tests/forecasting/test_window_model.py`: `forecast_uses_the_trained_parameters_under_every_reference`.
