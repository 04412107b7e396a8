# A category was skipped as a subtotal after an upgrade

- **Found by:** The independent test of the fixes, before a release.
- **Symptom:** Appended `Fibre Total` rows without a date were not fed.
- **Cause:** A release's read log has no history of rows, which counted as evidence that the date is required.
- **Fix:** Without a required time, the total of a group is never skipped, and `Total` is not if the earlier rows are unknown. The feed stops and names both readings.
- **Test:** `test_category_after_rows_of_an_earlier_release_is_not_skipped` in `tests/feed/test_row_selection.py`.
- **Cost:** A real summary of such a table has to be deleted.
