# A row of units above percentages was fed

- **Found by** the independent test of the feed's fixes.
- **Showed as** a first row of missing values, for `-,%,-` above `7,35%,100`.
- **Cause:** the rule that keeps a first row without numbers took `35%` and `10:05` for text.
- **Fix:** a number with a suffix, a clock time and a truth value count as cells that a unit describes.
- **Test:** `test_units_above_cells_that_are_no_plain_numbers_are_skipped`.
- **Cost:** none.
