# A member that is being appended to a compressed file stopped the feed

- **Found by** the independent test of the clients.
- **Showed as** `a.csv.gz has changed since it was read`, and exit 1 of `--follow`, while a writer appended to the fed file with `gzip.open(path, "at")`. A restart failed too while that member was incomplete. `.bz2` and `.xz` files do the same. 5548648 waits. The message offers `--new-file`, which would repeat the rows.
- **Cause:** `FileSource.iterate_bytes` calls `read(size)`, which raises `EOFError` in an incomplete member and discards the bytes that it has decompressed. The file then seems to lack the bytes that were read. The comparison of its rows fails in the same way.
- **Failed attempt:** `read1` for all files repeated rows in `test_random_file_operations_feed_each_row_once[True-4]`. An incomplete archive under another name then showed all 13 fed rows to the comparison, but only 11 to the reader. `--continue-file` skipped those 11, and the other 2 were fed again.
- **Fix:** only a file that has a position's name and inode is compared up to its first decompression error. The reader then waits at the incomplete member and names the file, or stops without `--follow`. The read log's format is unchanged.
- **Test:** `tests/feed/test_appended_members.py`.
- **Unchanged:** the feed still stops with `cannot be decompressed` if a gzip member has only its first byte, or if it must parse the file from its start, as after a change of the options. A restart continues once the member is complete.
