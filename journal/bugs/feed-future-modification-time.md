# A short file with a future time was never read

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** `--follow` neither fed nor named files of two rows.
- **Cause:** A file settled 1 s after its modification time.
- **Fix:** A future time is replaced by the time at which the feed first saw the file unchanged.
- **Test:** `test_short_file_with_a_future_modification_time_settles` in `tests/feed/test_file_identity.py`.
