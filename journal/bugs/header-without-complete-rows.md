# A header without three complete rows is not found (open)

- **Found by** the independent test of clients.
- **Showed as** "found no line of column names" for an export without rows that has a title, units or `(0 rows)`, and for a table whose numeric columns each miss a value in the first three rows. In generated tables without times, one of those rows also became the header, if it had text above numbers.
- **Cause:** a header needs a column whose three next cells are all numbers or all dates. A file of several lines without one is refused.
- **Open:** no fix was tried, for lack of time. Skipping each file without numbers would also skip a table of only text.
- **Test:** `test_header_without_complete_rows_is_found` in `tests/forecasting/test_file_layouts.py`, an expected failure.
