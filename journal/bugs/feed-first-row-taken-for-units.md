# A first row without numbers was taken for units

- **Found by** the independent test of clients.
- **Symptom:** 10 of 100 rows of small files without a time column were not fed.
- **Cause:** any row without numbers below the titles counted as units.
- **Fix:** a row with text only in the text columns is data. Rows that a released read log counted keep the old rule.
- **Cost:** none.
- **Test:** `test_first_row_without_numbers_is_no_row_of_units`.
