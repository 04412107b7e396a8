# The end of 08:00-08:15 was read as an offset

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** Each cell was read alone.
- **Fix:** The column's cells decide, or it is refused.
- **Test:** `test_end_of_a_time_range_is_no_offset`.
