# Two rotations with `extension` hung the feed

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** The restarted feed used CPU time forever and fed nothing.
- **Cause:** The check for a cut row reopened the earlier part with an outdated position, and each failure restarted the scan.
- **Fix:** The position records a cut, and a part without a header is read after its earlier parts.
- **Test:** `test_parts_without_a_header_follow_the_part_that_has_it` in `tests/feed/test_file_identity.py`.
