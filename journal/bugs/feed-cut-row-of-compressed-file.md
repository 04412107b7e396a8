# The cut row of a compressed part was trained on

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** With `--follow`, 250 was committed for 250461.
- **Cause:** The end of a compressed file always ended a row.
- **Fix:** One rule decides about the last line of plain and compressed files, and the position records a cut.
- **Test:** `test_row_that_a_rotation_cut_in_its_last_cell_is_not_fed` in `tests/feed/test_file_identity.py`.
