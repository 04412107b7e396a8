# A `Total` footer stopped the feed after one empty cell

- **Found by:** The independent test of the fixes, before a release.
- **Symptom:** `site,vendor,load` with one empty `vendor` was refused at `Total,,200`. 5548648 trained on that line.
- **Cause:** The absence of other text was the only evidence of a summary.
- **Fix:** In a table without a required time, the parser's state has each column's sum and largest magnitude. A `Total` whose numbers all equal the sums, and of which one exceeds every cell above it, is a summary. Being the last line is no evidence, since a file may grow.
- **Test:** `test_total_footer_is_skipped_beside_optional_text` and the next in `tests/feed/test_row_selection.py`. Two tests of the stop had a `Total` that was the sum, and now have another value.
- **Cost:** The numbers of such a table are converted twice. On a shared host, 200,000 rows took 5.3 to 5.8 s of CPU time instead of 4.0 to 4.7 s. With decimal commas, grouped digits or rounded sums, the feed still stops and asks.
