# `forecast` dropped a step count beside a carried state

- **Found by** the independent test of [the fix for carried states](forecast-fails-with-carried-state.md). No release had it.
- **Showed as** wrong forecasts from a full-state export, for a dict with a recurrent state and a step count.
- **Cause:** the whole attribute got its built value.
- **Fix:** a copy that has trained one step forecasts with its own value, and with the other items of a copy that has trained three. If the forecasts differ, the command asks for separate attributes. The built value is `None`, so it has no items that could replace only the rows.
- **Also fixed:** a flag that marks the rows as present made the forecast fail. If it does, the Booleans of the same object keep their built values too.
- **Regression:** the independent test of the fix had a state of shape `[rows * patches, width]` refused. A tensor now belongs to the rows if half of the rows give it another shape: `test_forecast_omits_a_state_with_several_rows_for_each_training_row`.
- **Test:** `test_trained_state_in_the_attribute_of_the_training_rows_is_refused` in `tests/forecasting/test_window_model.py`.
- **Cost:** two more builds for a model with a carried state, and two for each container of it.
