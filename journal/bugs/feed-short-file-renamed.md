# A short file was fed again after a rename

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** 5 rows were repeated, or the feed stopped if the name was reused.
- **Cause:** Fewer than eight rows did not identify a file.
- **Fix:** The inode and its birth time relate the file, however short it is.
- **Test:** `test_short_file_that_grows_and_is_renamed_is_continued` in `tests/feed/test_file_identity.py`.
