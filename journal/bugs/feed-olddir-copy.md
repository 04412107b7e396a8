# The copy in logrotate's olddir was fed as a new file

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** 200 rows were repeated, and the feed stopped at the truncation.
- **Cause:** A copy was recognized only in the directory of its original.
- **Fix:** A derived name may be in a subdirectory or an `olddir`.
- **Test:** `test_rows_between_the_copy_and_the_truncation_are_fed_once` in `tests/feed/test_file_identity.py`.
- **Cost:** An equal file with a rotated name in a subdirectory is named and not fed.
