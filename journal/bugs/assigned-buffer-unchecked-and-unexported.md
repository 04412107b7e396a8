# A buffer that was `None` was neither checked nor exported

- **Found by:** the independent test of models.
- **Symptom:** A NaN in it committed, and exports lacked its key.
- **Cause:** It is stored as an attribute.
- **Fix:** A new NaN or positive infinity skips the step, and the image has a named copy for exports.
- **Test:** `tests/compute/test_assigned_buffers.py`.
