# Over 1,024 compressed files were fed twice

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** 8,880 rows were repeated after `gzip` of 1,920 files.
- **Cause:** Positions of removed files were evicted before their compressed forms were matched.
- **Fix:** Files are matched in the scan. Eviction follows a complete pass, and keeps 16,384 positions.
- **Test:** `test_more_compressed_files_than_the_limit_of_removed_ones_are_recognized` in `tests/feed/test_file_identity.py`.
- **Cost:** The read log of a cleaned spool holds up to 16 times as many removed positions.
