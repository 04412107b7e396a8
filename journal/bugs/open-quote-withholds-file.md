# An open quote withheld the rest of a CSV file

- **Found by** a search for the CSV form of the malformed JSON line.
- **Showed as** a stream that waited for the rest of the file, with a notice, while valid rows were appended.
- **Cause:** a writer that is killed within a quoted cell leaves it open, and an open quote is an incomplete record up to 1 MiB.
- **Fix:** the reader stops at that line if eight valid rows follow it. It does not skip the line, since the rows would then depend on whether a later quote is in the same read.
- **Test:** `test_open_quote_before_valid_rows_stops_the_feed` in `tests/feed/test_source_rules.py`.
- **Cost:** a cell that really starts with eight rows needs `has_multiline_cells`.
