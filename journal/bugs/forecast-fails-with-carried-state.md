# No export of a model with a carried recurrent state could forecast

- **Found by** the independent test of [the fix that loads trained attributes](forecast-recomputes-trained-buffer.md). No release had it.
- **Showed as** a refused weights-only export, and a shape error with a full-state export.
- **Cause:** the state of the last training batch's rows counted as trained state.
- **Fix:** a copy trains on 32 rows and forecasts 33. If that fails, the attributes whose shapes differ after a step of 16 rows keep their built values. Other trained state is still loaded.
- **Rejected:** omitting such attributes even if the forecast works would drop prototypes that a layer takes from its first batch.
- **Test:** `test_forecast_omits_the_state_of_the_training_rows` in `tests/forecasting/test_window_model.py`.
- **Cost:** one or two more builds and steps when a `WindowModel` is loaded, also from a full-state export.
