# A checkpoint's output head was replaced by its embedding

- **Found by:** the independent test of models.
- **Symptom:** A T5 v1.1 checkpoint started with a loss of 17.8 instead of 0.0013.
- **Cause:** `from_config` ties the head, and only `from_pretrained` unties it. The first stored name of a tied tensor was read,
  and the others ignored.
- **Fix:** `build_manifest` compares the stored values, and records those that differ in `untied_parameters`. Any other module
  with such a snapshot is refused.
- **Test:** `tests/compute/test_checkpoints.py`: `own_head_of_a_tied_configuration_loads_trains_and_exports`.
