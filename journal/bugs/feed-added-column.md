# The feed could not continue after an update that adds a column

- **Found by:** The independent test of the clients.
- **Symptom:** 100 of 100 new rows were refused, with any options.
- **Cause:** Every file needed the columns of the first one, which the read log retains.
- **Fix:** After an update and in a successor, files may have other columns. A column keeps its type, and a batch has the columns that its files share.
- **Test:** `test_file_with_an_added_column_is_fed_after_an_update` in `tests/feed/test_model_updates.py`.
