# The header was lost with olddir

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** Every run after the rotation exited 1.
- **Cause:** Earlier parts were searched only in the file's directory.
- **Fix:** A position keeps its earlier names, and parts are related across directories.
- **Test:** `test_parts_without_a_header_follow_the_part_that_has_it` in `tests/feed/test_file_identity.py`.
