# Ambiguous dates on a pipe blocked silently

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** Only the end of input raised the error.
- **Fix:** A notice at once, and the error after 2 idle seconds.
- **Test:** `test_ambiguous_dates_on_a_pipe_are_reported`.
