# An upgraded feed averaged new rows with rows that had shifted times

- **Found by** the independent test of the feed's fixes.
- **Showed as** a false jump in 114 of 320 windows after an upgrade from 5548648 with `Time (UTC),timezone`. A regression of b2e216a.
- **Cause:** the retained observations kept the site's offset, and new rows did not get it.
- **Fix:** at the upgrade, the feed compares each logged header's time column under both rules. If only the old one has a zone column with an offset, the retained observations of that time column are discarded, and their series are named. All of them are in acknowledged batches, so no row is repeated or skipped.
- **Rejected:** correcting the times needs each row's zone, which the read log lacks. Keeping the old rule for such a feed needs a new stored field, and keeps its stop at each clock change. Undoing the change brings back forecasts that are hours off in plain use.
- **Second fix:** a header has only a file's first three rows, so a file whose first zones were UTC was not detected. In that case the upgrade now reads the zone column of the whole source (`test_upgraded_feed_whose_first_zones_are_utc_averages_no_rows`). That costs one pass, up to the first invalid line, and a zone in an unfed row also discards the history.
- **Open:** the unsubmitted rows of a file that was removed before the upgrade cannot be parsed again, and keep their offset. The read log has only their shifted times, and dropping them would lose rows that were never trained on. It also lacks the later zones of a removed file or a pipe, and discarding the history regardless would affect each feed whose zones are all UTC. A read log of version 5 from an unreleased build does not show which rule it had. Each has an expected failure.
- **Test:** `test_upgraded_feed_with_a_zone_column_averages_no_rows` in `tests/forecasting/test_time_notations.py`.
- **Cost:** once, all series with that time column lose their history for later windows, and wait for 24 new rows.
- **Expected to fail:** `test_upgraded_feed_averages_no_rows_of_a_removed_file`, `test_upgraded_feed_whose_first_zones_are_utc_averages_no_rows`, `test_read_log_of_version_5_with_a_zone_column_averages_no_rows`.
