# A time of 0 or 9999-12-31 broke forecast times

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** The extremes set the scale and the end.
- **Fix:** Placeholder times are named and omitted.
- **Test:** `test_placeholder_date_is_not_the_last_time`.
