# Midnight timestamps took the clock time of an attribute

- **Found by:** The independent test of the feed, before a release.
- **Symptom:** With `timestamp,cell,load,maintenance_start`, the first forecast was for 21:15 instead of 02:00. Daily rows got a wrong interval.
- **Cause:** Any `*_start` counted as the time of day, and clocks that differed between series counted as evidence of SQL dates.
- **Fix:** Only the start of a period completes `00:00:00`, and differing clocks are no evidence if the first rows have distinct ids.
- **Test:** `test_timestamps_take_no_clock_time_from_an_attribute` in `tests/forecasting/test_midnight_rows.py`.
- **Cost:** SQL dates beside another `*_start` take no clock time from it, as in earlier releases, unless a sampled series repeats a date.
