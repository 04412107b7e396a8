# An edited first row fed a rotated file again

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** 200 of 200 rows were repeated.
- **Cause:** A rotated name with another first row was taken for a new file.
- **Fix:** Checksums of the first eight lines show that the file is an edit. It is refused until it is restored or declared.
- **Test:** `test_edited_first_row_is_refused_until_the_file_is_declared` in `tests/feed/test_file_identity.py`.
