# A file that was uploaded again was fed twice

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** A pause in the upload repeated 100 rows, or stopped the feed.
- **Cause:** The start of a known file was taken for a new file or for a truncated one.
- **Fix:** `--follow` waits for an incomplete copy, and stops if it is unchanged for 60 s.
- **Test:** `test_removed_file_that_is_uploaded_again_is_awaited_until_the_timeout` in `tests/feed/test_file_identity.py`.
