# A row that was cut in its last cell was trained on

- **Found by:** The review of known limits, confirmed by the independent test of the feed.
- **Symptom:** Without `--follow`, 250 was committed for 250461.
- **Cause:** An unterminated line counted after 1 s, before the next part was looked at.
- **Fix:** It is not fed while the next part lacks a header, or a visible process has the file open for writing.
- **Test:** `test_row_that_a_rotation_cut_in_its_last_cell_is_not_fed` in `tests/feed/test_file_identity.py`.
