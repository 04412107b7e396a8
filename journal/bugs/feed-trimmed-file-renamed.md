# A file that lost its first rows and was compressed was fed twice

- **Found by:** The independent test of the clients.
- **Symptom:** `sed -i 2,11d a.csv; gzip a.csv` repeated 90 of 90 rows.
- **Cause:** Earlier files were found only by their first 8 lines.
- **Fix:** A position also has the checksums of its last 8 lines, and a new file with a known stem or inode is searched for them. A file that was just compressed or renamed by a rotation, and has other content, is in doubt like an overwritten one. Up to 7 evenly spaced windows of 8 lines find a copy that lacks both ends, at up to 150 bytes of read log per position. One with less than about a quarter of the lines can miss them all.
- **Test:** `test_related_file_without_the_first_rows_is_refused` in `tests/feed/test_file_identity.py`.
