# `forecast --job` used untrained parameters

- **Found by:** the independent test of clients.
- **Symptom:** A layer that keeps its parameters in a list gave a flat forecast.
- **Cause:** Loading assigned new parameters, and the list kept the old ones.
- **Fix:** Loading copies into the built parameters.
- **Test:** `tests/forecasting/test_window_model.py`: `forecast_uses_the_trained_parameters_under_every_reference`.
