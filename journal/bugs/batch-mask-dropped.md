# `submit_batch` dropped a masked array's mask

- **Found by:** The independent test of the clients.
- **Symptom:** The values under the mask were submitted as data.
- **Cause:** `numpy.asarray` returns a masked array's data.
- **Fix:** `encode_batch` refuses an array with masked elements.
- **Test:** `test_array_with_masked_elements_is_refused` in `tests/protocol/test_batches.py`.
