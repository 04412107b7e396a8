# `olddir` split a series without ids in two

- **Found by:** The independent test of the clients.
- **Symptom:** A series was forecast from 30 rows instead of 336.
- **Cause:** Series were keyed by the path of each part.
- **Fix:** A rotated part has the key of the name under which it was read, or else of the current file in the nearest directory above it.
- **Test:** `test_part_in_olddir_belongs_to_the_series_of_its_current_file` in `tests/forecasting/test_rotated_series.py`.
