# Another user's `gzip` of a file that was just renamed stops `feed --follow`

- **Found by** the independent test of the feed's fixes.
- **Showed as** an exit with `Permission denied` during `mv a.csv a.csv.1 && gzip a.csv.1`. The manual says that the feed waits for an unreadable new file. logrotate's `compress` did not stop it.
- **Cause:** if a fed file has moved since the last scan, `_list_related_pairs` opens every new file. Only `read_entry` handles `PermissionError`.
- **Fix:** none yet. Restart the feed once the file is readable, or compress with `gzip -c`.
- **Test:** `test_follow_waits_for_the_unreadable_copy_of_a_renamed_file` in `tests/known_bugs/test_feed_rotation_and_totals.py`.
