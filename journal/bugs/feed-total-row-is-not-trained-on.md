# A Total row was trained on

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** The label counted only below numbers or dates.
- **Fix:** A labeled row without a time is skipped.
- **Test:** `test_total_row_is_not_trained_on`.
