# A stray quote joined rows

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** 100 of 200 rows were lost, and 10 had another row's value.
- **Cause:** The lenient CSV parser let the next opening quote close the cell.
- **Fix:** A record of several lines must parse strictly, and its lines must not all be complete rows.
- **Test:** `test_stray_quote_that_joins_rows_is_refused` in `tests/feed/test_file_identity.py`.
