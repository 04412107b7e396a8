# An open member of a fed `.gz` file stops `feed --follow` (open)

- **Found by** the independent test of the clients.
- **Shows as** an exit that calls the file changed, while a writer appends to it with `gzip.open(path, "at")`. A restart fails too until the member is closed.
- **Cause:** the comparison with the bytes that were fed reads the file in chunks. At an incomplete end, `read` raises and discards the chunk, which includes fed bytes.
- **Failed attempt:** `iterate_bytes` returned all bytes before that end, using `read1`. That fixed this case, but `test_random_file_operations_feed_each_row_once[True-4]` then repeated rows, so it was undone. Why it did is not known. A fix could apply only to a file that keeps its name and inode.
- **Test:** `test_open_member_of_a_fed_gzip_file_is_awaited` in `tests/feed/test_file_identity.py`, expected to fail.
