# `forecast --job` refused a buffer that starts as `None`

- **Found by:** The independent tests, as a lead.
- **Symptom:** "only one of them has 1.offset".
- **Cause:** Exports have such buffers, and a new model's `state_dict` does not.
- **Fix:** The forecaster assigns them as a successor does.
- **Test:** `test_forecast_has_the_trained_value_of_a_buffer_that_starts_as_none` in `tests/forecasting/test_window_model.py`.
- **Cost:** None.
