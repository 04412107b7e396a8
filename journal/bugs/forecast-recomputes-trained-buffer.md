# `forecast --job` computed a trained buffer again

- **Found by** the independent tests, as a lead.
- **Showed as** forecasts that were off by 3.8, on a series with an amplitude of 9, for a layer that fills a non-persistent buffer from its first batch. Attributes and `evaluate` were affected too, also with a full-state export.
- **Cause:** only the `state_dict` was loaded.
- **Fix:** a full-state export's non-persistent buffers and attributes are loaded. A weights-only export lacks them, so a copy of the model trains on the example batch and gets the export's `state_dict` back. If its forecast then differs from an untrained copy's, the command asks for `--full-state`.
- **Rejected:** further tensors in a weights-only export would break `load_state_dict`. Refusing every model with changed attributes would refuse caches of constants.
- **Second fix:** one step missed state that a scheduler or a later step changes. A further copy now trains two steps with the scheduler, advances every number that they change to the export's step, and trains one more. A successor's counters are also tested at 10,000,000 steps.
- **Open:** state that only a rare branch changes, or only one of the skipped steps. The export has no trace of it: `test_weights_only_export_without_late_state_is_refused`.
- **No fix is possible for such an export.** Take a layer that clamps its input to 40, and sets a gain for evaluation once an input exceeds 50. Jobs whose batch had 45 and 99 wrote identical weights-only files, and only the second had set the gain. Later exports could name the changed attributes in their metadata, which is a change of the format.
- **Test:** `test_forecast_has_the_trained_state_outside_the_state_dict` in `tests/forecasting/test_window_model.py`.
- **Cost:** with a weights-only export, three more builds and four steps of 32 rows.
