# The forecaster trained again on a moved file

- **Found by** an independent test of the feed's sources.
- **Showed as** 9 of 9 batches submitted again as new series, after the files had moved to `done/`.
- **Cause:** a file's stem can be its series' id, so a file with another stem could continue no partition.
- **Fix:** a file continues a partition if it has its rows, and either its inode and creation time, or its name in a subdirectory once the original is gone. It keeps
  the stem, which its position stores.
- **Test:** `test_moved_file_continues_its_series` in `tests/feed/test_spools.py`.
- **Cost:** none. A copy in a sibling directory stays other data, since two idle cabinets look the same.
