# An id column with an unknown name merged its series

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** Only concurrent values were evidence.
- **Fix:** Values that never return and shift the level stop the feed. Without a shift, they cannot be told from an attribute.
- **Test:** `test_unknown_id_column_divides_the_series`.
