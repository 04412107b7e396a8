# An upgraded feed averaged new rows with rows that had shifted times

- **Found by** the independent test of the feed's fixes.
- **Showed as** a false jump in 114 of 320 windows after an upgrade from 5548648 with `Time (UTC),timezone`. A regression of b2e216a.
- **Cause:** the retained observations kept the site's offset, and new rows did not get it.
- **Fix:** at the upgrade, the feed compares each logged header's time column under both rules. If only the old one has a zone column with an offset, the retained observations of that time column are discarded, and their series are named. All of them are in acknowledged batches, so no row is repeated or skipped.
- **Rejected:** correcting the times needs each row's zone, which the read log lacks. Keeping the old rule for such a feed needs a new stored field, and keeps its stop at each clock change. Undoing the change brings back forecasts that are hours off in plain use.
- **Open:** the unsubmitted rows of a file that was removed before the upgrade cannot be parsed again, and keep their offset. A read log of version 5 from an unreleased build does not show which rule it had. A file whose first rows all have the zone UTC is not detected either. Each has an expected failure.
- **Test:** `test_upgraded_feed_with_a_zone_column_averages_no_rows` in `tests/forecasting/test_time_notations.py`.
- **Cost:** once, all series with that time column lose their history for later windows, and wait for 24 new rows.
- **Expected to fail:** `test_upgraded_feed_averages_no_rows_of_a_removed_file`, `test_upgraded_feed_whose_first_zones_are_utc_averages_no_rows`, `test_read_log_of_version_5_with_a_zone_column_averages_no_rows`.
