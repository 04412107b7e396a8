# One revised row stopped a feed of daily files

- **Found by:** The independent test of the [fix for SQL dates](feed-sql-dates-refused.md), which caused it. No release had it.
- **Symptom:** The 81st daily file had a second row with another `peak_start`. The feed stopped at it, also with a new producer.
- **Cause:** Each file decided anew whether that column is the clock time of `date`, so one pair of rows outweighed 80 files.
- **Fix:** If earlier files with several dates were read without that clock, later ones are too. Requiring three polls would still stop at two revisions.
- **Test:** `test_revised_daily_row_is_no_evidence_of_sql_dates` in `tests/forecasting/test_midnight_rows.py`.
- **Cost:** A source that changes from daily to hourly rows under one header keeps the daily reading.
