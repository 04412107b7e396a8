# Business hours with a daily label were refused

- **Found by** the independent test of CSV reading, before a release.
- **Symptom:** the feed asked for `--id-column`.
- **Cause:** the levels of an evening and of the next morning were compared.
- **Fix:** across a gap, whole runs of the label are compared.
- **Cost:** across a gap, series with overlapping daily ranges are not told apart.
- **Test:** `test_business_hours_with_a_daily_label_are_one_series_if_the_days_agree`.
