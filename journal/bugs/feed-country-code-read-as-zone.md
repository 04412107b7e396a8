# The country code `PT` was taken for a time zone

- **Found by:** The independent test of the feed, before a release.
- **Symptom:** `time,zone,load` with PT, ES and FR was refused, and the error named no option that reads it.
- **Cause:** Three rows with an ambiguous abbreviation made `zone` a column of time zones.
- **Fix:** Without `--ambiguous-zone`, the rows are held back like those of an ambiguous date. The second distinct code decides for regions if it has two capitals, does not end with T, and is no US state or territory that stands for a zone. Otherwise the feed stops and names both readings.
- **Undone:** Reading the column as regions if it has a code that is no known time zone. The independent test of the fixes found that ET, CT, PT and HT were then read as UTC.
- **Test:** `test_unknown_code_does_not_prove_that_zone_has_regions` and the next two in `tests/forecasting/test_misread_files.py`.
- **Cost:** A file with only PT, or with MT and then PT, needs an option.
