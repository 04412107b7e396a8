# The cut row of an interrupted pipe was trained on

- **Found by:** The independent test of the feed and the clients.
- **Symptom:** 250 was committed for 250461, and the repeated stream was refused.
- **Cause:** `--follow` was ignored for a pipe.
- **Fix:** With `--follow`, a pipe's unterminated last line is not fed.
- **Test:** `test_last_line_of_an_interrupted_pipe_is_not_fed_with_follow` in `tests/feed/test_file_identity.py`.
