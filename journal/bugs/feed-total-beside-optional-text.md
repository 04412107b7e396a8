# The category `Total` was skipped beside an empty comment

- **Found by:** The independent test of the feed, before a release.
- **Symptom:** 40 of 200 rows were not fed.
- **Cause:** Each text cell of the first row counted as required, so its absence was evidence of a summary.
- **Fix:** It is evidence only if the sampled rows and the preceding row all have other text. Otherwise the feed stops and names both readings.
- **Test:** `test_empty_optional_text_is_no_evidence_of_a_summary` in `tests/feed/test_row_selection.py`.
- **Cost:** A real summary of such a table has to be deleted.
- **Open:** The independent test of the fixes found that one empty cell anywhere makes a real footer stop the feed (`test_total_footer_is_skipped_beside_optional_text`). The stop stays, since skipping loses rows. The last line of a growing file need not be a footer.
