# copytruncate stopped the feed permanently

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** The feed exited at the first rotation under load, and could not restart.
- **Cause:** Rows between the copy and the truncation were read, but in no file afterwards.
- **Fix:** If the inode was truncated and a related file is its start, that copy counts as read.
- **Test:** `test_rows_between_the_copy_and_the_truncation_are_fed_once` in `tests/feed/test_file_identity.py`.
