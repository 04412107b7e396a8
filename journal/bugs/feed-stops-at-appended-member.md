# A member that is being appended to a compressed file stops the feed (open)

- **Found by** the independent test of the clients.
- **Showed as** `a.csv.gz has changed since it was read`, and exit 1 of `--follow`, while a writer appended to the fed file with `gzip.open(path, "at")`. A restart failed too while that member was incomplete. `.bz2` and `.xz` files do the same. 5548648 waits. The message offers `--new-file`, which would repeat the rows.
- **Cause:** `FileSource.iterate_bytes` calls `read(size)`, which raises `EOFError` in an incomplete member and discards the bytes that it has decompressed. The file then seems to lack the bytes that were read. The comparison of its rows fails in the same way.
- **Failed attempt:** with `read1`, `iterate_bytes` returned all bytes before that end. That fixed this case, but `test_random_file_operations_feed_each_row_once[True-4]` then repeated rows for an unknown reason, so it was undone. A fix could apply only to a file that keeps its name and inode.
- **Test:** `test_follow_waits_for_a_member_that_is_being_appended` in `tests/known_bugs/test_feed_inputs.py`, an expected failure with a passing control.
