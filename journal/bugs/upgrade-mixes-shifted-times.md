# An upgraded feed averages rows with two offsets (open)

- **Found by** the independent test of the fixes of the feed's times.
- **Showed as** false jumps in 114 of 320 windows, after release 5548648 had fed 200 rows of `Time (UTC),timezone` with `America/New_York`. No row was repeated or skipped.
- **Cause:** since b2e216a, the title precedes the zone column. The retained observations are still four hours late, so 48 new rows share their slots. Before that commit, all rows had the same shift.
- **Open:** no fix has been tried. A file that was fed with its zone column could keep it.
- **Test:** `test_upgraded_feed_with_a_zone_column_averages_no_rows` in `tests/forecasting/test_time_notations.py`, which is expected to fail.
