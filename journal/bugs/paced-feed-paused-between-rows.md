# A paced feed of hourly rows trained for 15 minutes of each hour

- **Found by** an independent test of forecasts.
- **Showed as** "pausing, since traffic.csv has had no new row for 900 s".
- **Cause:** the limit of three intervals used only a stated `interval`.
- **Fix:** it uses the median interval of a sample of the series, and at least the stated one.
- **Test:** `test_pacing_pauses_only_after_three_of_the_series_intervals` in `tests/feed/test_pacing.py`.
- **Cost:** none.
