# An incomplete member stops the feed after an upgrade (partly open)

- **Found by** the independent test of the feed's fixes.
- **Showed as** `a.csv.gz has changed since it was read`, and exit 1 of `--follow`, when the feed of 5548648 was replaced while it waited for an appended member. The offered `--continue-file` then [repeated all fed rows](feed-continued-archive-repeats-rows.md). 65432810 does the same.
- **Cause:** a position of read log version 3 has no `content`. `FileReader._create_recorder` rebuilds it without `should_keep_partial_chunk`, and gets too few bytes. The reader then parses the file from its start, and does not wait at an incomplete member before its rows are verified.
- **Fix:** `_create_recorder` passes `should_keep_partial_chunk`, so the reader continues at its anchor and waits for the member.
- **Test:** `test_upgraded_feed_waits_for_an_incomplete_member` in `tests/feed/test_appended_members.py`.
- **Open:** if rows of the file were read but not submitted, the upgrade parses it from its start, which [stops at an incomplete member](feed-stops-at-incomplete-member.md) with `cannot be decompressed`. `test_upgraded_feed_with_queued_rows_waits_for_a_member` in `tests/known_bugs/test_feed_members_and_labels.py` is an expected failure with a passing control.
