# `False` was read as true

- **Found by:** the independent test of the feed.
- **Symptom:** 90 of 100 labels were wrong.
- **Cause:** The cells were text, and NumPy casts any nonempty text to true.
- **Fix:** The default `build_batch` reads `true` and `false` in any case, and refuses other words.
- **Test:** `tests/compute/test_columns.py`.
