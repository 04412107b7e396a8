# A file that moved to a subdirectory was fed twice

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** 6 of 960 files that were renamed under `--follow` were trained twice.
- **Cause:** One listing had the file under both names, and the second counted as a copy.
- **Fix:** A listing has each inode once.
- **Test:** `test_file_with_two_names_is_fed_once` in `tests/feed/test_file_identity.py`.
