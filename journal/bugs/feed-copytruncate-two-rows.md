# copytruncate of two rows exited the feed

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** `--follow` exited, and 8 rows were not fed.
- **Cause:** The new copy could not be parsed before it had settled, so it was not recognized.
- **Fix:** A copy is recognized by its bytes, and a part without a header waits for a short earlier one.
- **Test:** `test_part_without_a_header_waits_until_a_short_earlier_part_has_settled` in `tests/feed/test_file_identity.py`.
