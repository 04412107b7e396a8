# A slowly written file was fed again after compression

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** 320 rows were repeated after `gzip`.
- **Cause:** The columns were decided from one row at first and from three later, so the row checksums differed.
- **Fix:** A position now has the checksum of the bytes read and the inode's birth time, which no parser affects.
- **Test:** `test_file_whose_columns_were_decided_from_one_row_is_recognized_after_compression` in `tests/feed/test_file_identity.py`.
