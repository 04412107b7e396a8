# A counter in local time peaked at the clock change

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** The first poll of a repeated time was used.
- **Fix:** Slots with polls of different instants are gaps.
- **Test:** `test_counter_has_no_peak_at_the_clock_change`.
