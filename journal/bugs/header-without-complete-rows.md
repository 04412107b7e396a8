# A header without three complete rows is not found (partly open)

- **Found by** the independent test of clients.
- **Showed as** "found no line of column names" for an export without rows that has a title, units or `(0 rows)`, and for a table whose numeric columns each miss a value in the first three rows. In generated tables without times, one of those rows also became the header, if it had text above numbers.
- **Cause:** a header needs a column whose three next cells are all numbers or all dates. A file of several lines without one is refused.
- **Fix:** at its end, a file counts as empty if it has only narrower titles, a header that names a time, units and a row count of 0. It is read from its start when it grows. Skipping each file without numbers would also skip a table of only text.
- **Open:** an empty export without a time, and missing values in the first rows. No fix was tried for the latter: a weaker test of the sample would change which line is the header of files that are read today.
- **Test:** `test_export_without_rows_is_read_once_it_has_rows` in `tests/feed/test_repeated_headers.py`, and `test_header_without_complete_rows_is_found` in `tests/forecasting/test_file_layouts.py`, whose last case is an expected failure.
- **Cost:** none known.
