# An unchanged file was refused when it was parsed again

- **Found by:** The independent test of the fixes, before a release.
- **Symptom:** After a first read of one poll at midnight, a repeated standard input or a changed option gave "the first 120 rows differ".
- **Cause:** The sample's size and the use of a local hour depend on the rows that exist at the first reads. A later parse saw more rows.
- **Fix:** Each position has its `ParserDecisions`, which a later parse repeats. Accepting equal bytes instead would hide an option that changes the fed values.
- **Test:** `test_file_with_a_first_poll_at_midnight_can_be_parsed_again` and the next in `tests/forecasting/test_midnight_rows.py`.
- **Cost:** About 15 bytes of read log per position.
