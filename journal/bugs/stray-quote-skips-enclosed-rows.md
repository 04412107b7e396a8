# A stray quote still lost the rows after it

- **Found by** an independent test of the fix for an open quote.
- **Showed as** 14 valid rows that were skipped as "1 invalid rows" under `on_invalid = "skip"`, once a later row had a quoted cell. With one blank line among the next eight, the rest of the file still waited.
- **Cause:** the check applied only while the quote was open at the end of a read, and only to the next eight lines.
- **Fix:** one check for an open record and for a rejected one. It stops the feed if at least eight of the enclosed lines, and at least half, are valid rows.
- **Test:** `test_stray_quote_never_skips_the_rows_that_it_encloses` in `tests/feed/test_source_rules.py`.
- **Cost:** fewer enclosed rows are still part of the invalid record, which `rejected.csv` has. A file in which 0.5.0 skipped such a record needs `has_multiline_cells` if it is read again.
