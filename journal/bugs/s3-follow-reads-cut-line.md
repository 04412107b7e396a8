# `--follow` trained on an object's cut last line

- **Found by** an independent test of the feed's sources.
- **Showed as** 883 committed for 883981, and a refusal of the next upload.
- **Cause:** every object counted as complete.
- **Fix:** an object's unterminated line waits as a file's does. The key `has_final_terminator` decides the case for all files and pipes, in either direction.
- **Test:** `test_incomplete_record_waits` and `test_key_decides_whether_an_unterminated_line_is_complete` in `tests/feed/test_source_rules.py`.
- **Cost:** with `--follow`, complete objects without a last terminator need the key, which the notice names.
