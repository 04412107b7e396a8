# Daily rows with two id columns took their time from `peak_start`

- **Found by:** The independent test of the fixes, before a release.
- **Symptom:** Rows collapsed, and intervals and forecast times were wrong.
- **Cause:** Each id column was tested alone, a numeric `cell` was no id, and any `*_start` that began at 00:00 counted as the clock time.
- **Fix:** The rule for 00:00 is undone. Only two sampled rows that share their date and all possible ids are evidence of SQL dates.
- **Test:** `test_daily_rows_with_composite_ids_ignore_peak_start` in `tests/forecasting/test_midnight_rows.py`.
- **Cost:** SQL dates without that evidence were refused, until [the whole first read became evidence](feed-sql-dates-refused.md).
