# A validation ran new code or options on weights that they had not trained

- **Found by** reading: the same difference was a bug for predictions, and [had been kept](predictions-beside-other-features.md) for validations.
- **Showed as** a stored point on the validation curve, under the old step's number, that no export of that step reproduces with its own options.
- **Cause:** validations were exempt from the check of the image's revision, so that an update added metrics at once.
- **Fix:** the exemption is gone. A validation waits for the next trained step, as a prediction does.
- **Test:** `test_forecast_after_an_update_or_a_rollback_equals_the_export_or_is_refused`.
- **Cost:** an idle or paused job cannot be validated after an update of its code or options, until it trains a step. Validate it before the update.
