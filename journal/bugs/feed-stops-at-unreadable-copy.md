# Another user's `gzip` stops the feed (open)

- **Found by** the independent test of the clients.
- **Showed as** `[Errno 13] Permission denied`, and exit 1 of `--follow`, while another user ran `gzip` on a fed file. The unit in `deploy/` runs the feed as its own user, and restarts it after 10 s. No row is lost.
- **Cause:** `gzip` keeps its output at mode 0600 until it is complete. `SourceReader.read_entry` handles only `FileNotFoundError`.
- **Proposed fix:** with `--follow`, name a new file that raises `PermissionError`, and open it again after each scan. Stop if it is still unreadable after it has been unchanged for 60 s.
- **Test:** `test_follow_waits_for_a_copy_that_is_not_readable_yet` in `tests/known_bugs/test_feed_inputs.py`, an expected failure with a passing control.
