# A file that was read as a time table was not named

- **Found by** the independent test of clients.
- **Showed as** no forecast and no notice for a ping log with the columns `timestamp,time_ms`.
- **Cause:** a date beside one numeric column that is named like a time is a time table, as the manual says. Nothing reported that reading.
- **Fix:** each such file is named, with the advice to rename the column. The reading is unchanged.
- **Test:** `test_time_table_is_named` in `tests/forecasting/test_file_layouts.py`.
- **Cost:** one more notice for a real time table.
