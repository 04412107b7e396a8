# A link to the current file was fed as a second file

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** `latest.csv` repeated 100 rows, and stopped the feed when it moved.
- **Cause:** Identity ignored the inode.
- **Fix:** A listing has each inode once, and a link may get another target.
- **Test:** `test_file_with_two_names_is_fed_once` in `tests/feed/test_file_identity.py`.
