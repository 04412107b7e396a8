# The country code `PT` was taken for a time zone

- **Found by:** The independent test of the feed, before a release.
- **Symptom:** `time,zone,load` with PT, ES and FR was refused, and the error named no option that reads it.
- **Cause:** Three rows with an ambiguous abbreviation made `zone` a column of time zones.
- **Fix:** Without `--ambiguous-zone`, the feed stops and names both readings. That an option is needed remains open.
- **Undone:** Reading the column as regions if it has a code that is no known time zone. The independent test of the fixes found that ET, CT, PT and HT were then read as UTC.
- **Test:** `test_unknown_code_does_not_prove_that_zone_has_regions` and the next two in `tests/forecasting/test_misread_files.py`, of which one is expected to fail.
- **Cost:** None.
