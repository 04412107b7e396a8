# The country code `PT` was taken for a time zone

- **Found by:** The independent test of the feed, before a release.
- **Symptom:** `time,zone,load` with PT, ES and FR was refused, and the error named no option that reads it.
- **Cause:** Three rows with an ambiguous abbreviation made `zone` a column of time zones.
- **Fix:** Without `--ambiguous-zone`, two-letter codes in `zone` are an attribute. If all cells of the file's first read may be time zones, the feed stops and names both readings.
- **Test:** `test_country_codes_that_start_like_a_time_zone_are_ids` and the next in `tests/forecasting/test_misread_files.py`.
- **Cost:** None.
