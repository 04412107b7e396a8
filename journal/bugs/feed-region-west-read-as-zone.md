# The region `West` was read as a time zone

- **Found by** the independent test of clients.
- **Symptom:** every time was an hour early.
- **Cause:** abbreviations matched in any letter case.
- **Fix:** in a column, `WEST` and `WET` need capitals.
- **Cost:** none.
- **Test:** `test_region_named_west_is_no_time_zone`.
