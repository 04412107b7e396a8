# A changed option fed rotated files again

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** A restart with `--value-column` repeated 640 rows and exited 0.
- **Cause:** Files were recognized by checksums of parsed columns, which depend on the options.
- **Fix:** A position now has the checksum of the bytes read and the inode's birth time. The file is recognized, and the option is refused.
- **Test:** `test_changed_column_option_is_refused_after_a_rotation` in `tests/feed/test_file_identity.py`.
- **Cost:** Read log format 4.
