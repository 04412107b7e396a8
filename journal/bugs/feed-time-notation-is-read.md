# Ordinary exports were refused: midnight dates with hours, compact clock times, months, `(#)` beside `(%)`, row counts and `/0`

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** The notations were unknown.
- **Fix:** They are read.
- **Test:** `test_time_notation_is_read`.
