# A duration was read as the clock time

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** The first column of that form was used.
- **Fix:** Names rank the columns and exclude durations.
- **Test:** `test_duration_is_no_clock_time`.
