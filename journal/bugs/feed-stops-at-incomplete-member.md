# A member of one byte, or an incomplete one with changed options, stops the feed

- **Found by** the independent test of the feed's fixes.
- **Showed as** `cannot be decompressed`, and exit 1 of `--follow`, if an appended gzip member had only its first byte, or if the feed was restarted with `--date-order` while a member was incomplete. A restart after the append fed each row once. The author of b17ced2f had named both cases.
- **Cause:** `gzip` raises `BadGzipFile` for one byte, which `_read_compressed_file` takes for an incomplete end only at the file's start. Changed options force a parse from the start, in which `read` discards the fed rows that share its last 1 MiB with the incomplete member.
- **Test:** `test_follow_waits_for_a_member_of_one_byte` and `test_feed_with_changed_options_waits_for_an_incomplete_member` in `tests/known_bugs/test_feed_members_and_labels.py`, expected failures with passing controls.

The design in [The feed's position and the identity of files](../feed-identity.md) has since replaced this code and its test.
