# Superseded files of Delta Lake, Iceberg and Hudi counted as data

- **Found by** a reading of the manual's limits.
- **Showed as** no error for a table whose log has deleted or replaced rows.
- **Cause:** the log was skipped as a file of another format.
- **Fix:** Parquet files below a directory with such a log are refused.
- **Test:** `test_table_with_a_log_is_refused` in `tests/feed/test_spools.py`.
- **Cost:** a table that only had appends must be exported too.
