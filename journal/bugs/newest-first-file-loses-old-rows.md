# A stream dropped the old rows of a file that starts with its newest

- **Found by** a reading of the manual's limits.
- **Showed as** a notice and exit 0, after only the latest 16,384 rows of each series had been trained on.
- **Cause:** a stream retains that many observations, and omits older ones. That is right for a file that is read again.
- **Fix:** the feed stops if it would omit rows of a file that descends in time and is itself longer than that. The error names `--steps`.
- **Test:** `test_long_file_with_its_newest_row_first_is_refused` in `tests/forecasting/test_series_store.py`.
- **Cost:** such a file, also one that is rewritten with new rows at its top, must be sorted for a stream.
