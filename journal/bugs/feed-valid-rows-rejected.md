# Another file's error discarded valid rows

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** 9 rows of a deleted file were never trained on.
- **Cause:** All files of a failed batch were marked as rejected.
- **Fix:** `build_batch` is tried on each file's rows, and only the failing files are rejected.
- **Test:** `test_valid_rows_of_a_removed_file_survive_the_error_of_another` in `tests/feed/test_file_identity.py`.
