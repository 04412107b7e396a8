# A power loss stopped the feed permanently

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** The file was shorter than its position, and every restart was refused.
- **Cause:** The read log was synced, and the file was not.
- **Fix:** The feed syncs a file before it logs its rows. A truncated file can be declared.
- **Test:** `test_rows_are_durable_in_their_file_before_they_are_submitted` in `tests/feed/test_file_identity.py`.
- **Cost:** One `fdatasync` for each read of up to 1 MiB.
