# Kafka had no position where it had no row

- **Found by** an independent test of the feed's sources.
- **Showed as** 1,300 of 3,000 rows skipped with exit 0, after retention in a partition that had been empty. The opposite too: an expired transaction marker stopped
  the feed as an unread record.
- **Cause:** a position existed only after a row, and the check for gaps exempted offset 0.
- **Fix:** a position's summary has the range after it that has no row: the offsets before a partition's first sight, markers, tombstones and skipped records. A
  partition without a position is at 0 once any row was read.
- **Test:** `test_partition_without_a_row_has_a_position`, `test_expired_offsets_without_a_row_are_no_gap` and
  `test_restore_does_not_skip_the_rows_before_an_offset_without_one` in `tests/feed/test_kafka.py`.
- **Cost:** a feed of 0.5.0 asks once for `--continue-file` if a partition that gave it no row starts above 0. An idle partition's last record is now fetched once a
  run, not once a second.
