# The default `build_batch` changed values

- **Found by:** the independent test of clients.
- **Symptom:** 300 became 44 in `uint8`, 2.7 became 2, and an empty cell true.
- **Cause:** NumPy's cast checks nothing.
- **Fix:** A cell that an integer or boolean dtype cannot represent is refused by name.
- **Test:** `tests/compute/test_columns.py`.
