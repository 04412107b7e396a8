# The last row of a UTF-16 file was never fed

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** `--follow` fed 110 of 120 rows.
- **Cause:** The null byte of a little-endian terminator counted as an unfinished line.
- **Fix:** Null bytes after a terminator belong to it.
- **Test:** `test_terminated_last_row_of_a_wide_encoding_is_fed_with_follow` in `tests/feed/test_file_identity.py`.
