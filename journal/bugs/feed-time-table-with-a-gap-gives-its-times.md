# A gap in a time table shifted forecast times

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** Only two rows were used.
- **Fix:** All rows are used.
- **Test:** `test_time_table_with_a_gap_gives_its_times`.
