# `export --pretrained` dropped a trained head

- **Found by:** the independent test of models.
- **Symptom:** The exported T5 had a loss of 17.8, and the plain export 0.0013.
- **Cause:** The export called `tie_weights`, which follows the configuration and not the module.
- **Fix:** It ties only the names that the built module ties.
- **Test:** `tests/compute/test_checkpoints.py`: `own_head_of_a_tied_configuration_loads_trains_and_exports`.
