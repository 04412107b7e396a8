# `copytruncate` of an unread file with one row stops `feed --follow`

- **Found by** the independent test of the feed's fixes, from the case `True-77` of `test_random_file_operations_feed_each_row_once` with `FEED_SEED_COUNT=150`.
- **Showed as** an exit with `b.csv is either a copy of b.csv.1 or another part with equal rows`, if the feed first reads the file between logrotate's copy and its truncation.
- **Cause:** a single row counts as a repeated line. The feed reads the copy first, and `_resolve_equal_part` waits for the truncation only if it has read the current file first.
- **Fix:** none yet. A restart after the truncation feeds each row once.
- **Test:** `test_follow_waits_for_the_truncation_of_an_unread_file_with_one_row` in `tests/known_bugs/test_feed_rotation_and_totals.py`.
