# Files with one unterminated row were never fed

- **Found by** an independent test of the fix for an object's cut last line.
- **Showed as** 0 of 20 rows fed with `--follow`, from objects with a header and one row each, even with `has_final_terminator = false`. The notice said "no data rows", and did not name the key.
- **Cause:** the schema's sample ignored the key, and only a file with a terminated row reported its last line.
- **Fix:** the sample obeys the key, and both places report the waiting line.
- **Test:** `test_only_row_of_a_file_needs_no_terminator_with_the_key` in `tests/feed/test_source_rules.py`, and `test_notice_names_the_key_for_a_file_whose_only_row_is_unterminated` in `tests/feed/test_spools.py`.
- **Cost:** none.
