# Files without timestamps stopped the feed

- **Found by:** The independent test of the fix.
- **Symptom:** A file of small values stopped the feed after a rotation, and so did an unrelated file that started with the idle rows of a deleted one.
- **Cause:** Four common lines in any order counted as an edited copy, and one common line as an incomplete copy.
- **Fix:** Another part needs 7 of 8 lines in order. An unrelated file needs 4 rows that are not all equal.
- **Test:** `test_parts_with_the_same_values_in_another_order_are_fed` and `test_unrelated_file_may_start_with_a_few_rows_or_the_idle_rows_of_a_deleted_one` in `tests/feed/test_equal_files.py`.
- **Cost:** A copy of up to 3 rows with an unrelated name is fed as a new file.
