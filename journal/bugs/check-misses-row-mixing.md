# `check` missed a layer that mixes rows

- **Found by:** the independent test of clients.
- **Symptom:** With an example batch of ones there was no warning, and the update was 19% off.
- **Cause:** Only arrays of zeros were varied.
- **Fix:** Every array whose rows are equal is varied.
- **Test:** `tests/compute/test_model_objects.py`: `check_finds_row_mixing_with_a_constant_example_batch`.
