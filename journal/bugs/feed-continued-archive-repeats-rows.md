# `--continue-file` repeats the rows of an incomplete compressed file (open)

- **Found by** the independent test of the feed's fixes.
- **Showed as** 200 fed rows that were submitted again. The feed had stopped at an `a.csv.gz` that was being rewritten in place, or was edited and had an incomplete member, and offered `--continue-file a.csv.gz to skip its first 200 rows`. With that option and `--follow` it printed `skips the first 0 rows`, and fed all rows once the file was complete. 65432810 does the same.
- **Cause:** a `FileReader` with `skip_count` ends without an error at an incomplete member, and `read` discards up to 1 MiB before that end. `_open_declared_file` stores the smaller row count as the position.
- **Test:** `test_continued_file_that_is_incomplete_repeats_no_row` in `tests/known_bugs/test_feed_members_and_labels.py`, an expected failure with a passing control.
