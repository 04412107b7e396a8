# Records with a new field were skipped as invalid

- **Found by** an independent test of the feed's sources.
- **Showed as** 1,000 of 1,000 valid Kafka records rejected with exit 0, under `on_invalid = "skip"`. The table of cases then showed a `ValueError` when the user
  answered with `time_column` after the old files were deleted.
- **Cause:** each error of the proposer, also a question, made all records with new fields invalid. A stated time key unset the time formats of every layout, and
  only sampled layouts got them back.
- **Fix:** a record is invalid only if its names are unusable, or if the forecaster's record has nothing like a time. Any other error stops the feed. `Load` is the
  column `load`, as in CSV. A key resets only the layouts that it changes, and a layout without formats is proposed again when its header returns. The file of
  rejected rows has the record's text, and tells partitions and files apart.
- **Test:** `test_second_time_column_skips_no_row` in `tests/feed/test_source_rules.py`.
- **Cost:** none.
