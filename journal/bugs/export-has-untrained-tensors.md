# An export after `--initialize-missing` forecast with random layers

- **Found by** an independent test of new splits.
- **Showed as** forecasts that were 6 to 9% off, with exit 0, from an export after `update --initialize-missing` had added a block and before a step had trained. The fleet refused that forecast.
- **Cause:** a split's images keep the revision of their last update, but have the new tensors. A weights-only export names no revision, and the forecaster's layers follow from its tensors.
- **Fix:** such a split marks its images with `livestage_untrained_tensors`. An export copies the key into its metadata, and `forecast` and `evaluate` refuse it. A further split keeps the key, and the next update drops it.
- **Other option:** an export without the new tensors would no longer load into the job's model.
- **Test:** `test_export_with_new_tensors_gives_no_forecast_until_a_step_trains`.
- **Cost:** none in training. An export that an earlier release wrote at such a step has no key.
