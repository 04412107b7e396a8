# A new file lost the rows that it shared with a deleted one

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** 64 of an idle port's 96 rows were skipped.
- **Cause:** Equal rows alone made two files one.
- **Fix:** The file system must relate them too. Otherwise the feed stops, and `--new-file` or `--continue-file` decides.
- **Test:** `test_unrelated_file_with_the_rows_of_a_removed_one_needs_a_declaration` in `tests/feed/test_file_identity.py`.
- **Cost:** A file that gets a new name and a new inode between two scans now needs `--continue-file`.
