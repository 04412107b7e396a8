# `--continue-file` repeats the rows of an incomplete compressed file

- **Found by** the independent test of the feed's fixes.
- **Showed as** 200 fed rows that were submitted again. The feed had stopped at an `a.csv.gz` that was being rewritten in place, or was edited and had an incomplete member, and offered `--continue-file a.csv.gz to skip its first 200 rows`. With that option and `--follow` it printed `skips the first 0 rows`, and fed all rows once the file was complete. 65432810 does the same.
- **Cause:** a `FileReader` with `skip_count` ends without an error at an incomplete member, and `read` discards up to 1 MiB before that end. `_open_declared_file` stores the smaller row count as the position.
- **Fix:** `_open_declared_file` accepts a smaller count of a compressed file only if the file is not empty and the reader reached its end. Otherwise the feed stops and keeps its position.
- **Cost:** the feed must be started again with the option once the file is complete.
- **Test:** `test_continued_file_that_is_incomplete_repeats_no_row` in `tests/feed/test_appended_members.py`.
