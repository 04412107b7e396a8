# The category `Total` was skipped beside an empty comment

- **Found by:** The independent test of the feed, before a release.
- **Symptom:** 40 of 200 rows were not fed.
- **Cause:** Each text cell of the first row counted as required, so its absence was evidence of a summary.
- **Fix:** It is evidence only if the sampled rows and the preceding row all have other text. Otherwise the feed stops and names both readings.
- **Test:** `test_empty_optional_text_is_no_evidence_of_a_summary` in `tests/feed/test_row_selection.py`.
- **Cost:** A real summary of such a table has to be deleted.
- **Regression:** One empty cell anywhere made [a real footer stop the feed](feed-total-footer-refused.md).
