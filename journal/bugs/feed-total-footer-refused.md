# A `Total` footer stopped the feed after one empty cell

- **Found by:** The independent test of the fixes, before a release.
- **Symptom:** `site,vendor,load` with one empty `vendor` was refused at `Total,,200`. 5548648 trained on that line.
- **Cause:** The absence of other text was the only evidence of a summary.
- **Undone:** Skipping a `Total` whose numbers equal the sums of the earlier rows. The independent test of the fixes lost a row of a category with small counts, and `--text-column` could then not continue the feed. The sums also cost about 25% of the parser's time.
- **Open:** Six sites with a load of 1, one without a vendor, and then `Total,,6` are a report with its footer, or a growing file whose newest site is named `Total`. The bytes are equal. Skipping loses a row and feeding trains on a sum, so the feed asks.
- **Test:** `test_total_footer_is_skipped_beside_optional_text` in `tests/known_bugs/test_ambiguous_rows.py`, expected to fail.
