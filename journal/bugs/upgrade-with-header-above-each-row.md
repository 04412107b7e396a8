# An upgraded feed stops at a growing file with a header above each row

- **Found by** the independent check of the feed's fixes.
- **Showed as** "the first 1 rows differ" after ac6e081 had fed the last of 8 rows, and 6 more were appended. The suggested `--continue-file` then skipped those 6, with exit 0. 88917a0 stops too, and 5548648 if the file is saved with other line terminators.
- **Cause** (read, not traced): a file that a release has counted keeps [that release's search](repeated-header-hides-rows.md) for the header, which finds the last one. A new parse therefore starts at another row once the file has grown.
- **Open:** no fix was tried, for lack of time. One would search the file for the row with the read log's first checksum.
- **Test:** `test_upgraded_feed_of_a_header_above_each_row_continues` in `tests/feed/test_repeated_headers.py`, an expected failure that imitates the earlier search.

The design in [The feed's position and the identity of files](../feed-identity.md) has since replaced this code and its test.
