# A failed poll became a traffic peak

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** -1 counted as a value.
- **Fix:** Every increase beside -1 is a gap.
- **Test:** `test_failed_poll_is_a_gap`.
