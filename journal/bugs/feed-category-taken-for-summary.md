# Rows with the category `Average` were skipped

- **Found by** the independent test of clients, before a release.
- **Symptom:** 80 of 300 rows with an empty optional date were not fed.
- **Cause:** any date column counted as the time, and a label in any cell.
- **Fix:** only a column named like the time is required, and a label other than `Total` must be the row's first cell or replace its date.
- **Cost:** `Average,,9` is data if the date column has another name.
- **Test:** `test_category_beside_an_empty_date_is_no_summary`.
