# A file that started within a fed one was fed again

- **Found by** a reading of the manual's limits.
- **Showed as** repeated rows from exports of overlapping periods.
- **Cause:** only a file's first row could connect it to a partition.
- **Fix:** the state file has a digest of each of the latest million rows. A new file is in doubt if its first row is among them exactly once, and it continues like
  that file up to the end of either. `--continue-file` skips the overlap.
- **Test:** `tests/feed/test_overlaps.py`.
- **Cost:** up to 8 MiB of state, and a further digest of each row; see [the rules](../source-rules.md).
