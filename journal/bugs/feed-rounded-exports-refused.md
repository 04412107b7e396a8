# Overlapping exports with different rounding were refused

- **Found by** the independent test of CSV reading, before a release.
- **Symptom:** the feed asked for `--id-column`.
- **Cause:** only equal values showed that two files agree.
- **Fix:** a rounded or truncated value agrees too.
- **Cost:** none.
- **Test:** `test_overlapping_exports_with_different_rounding_are_one_series`.
