# A cell of over 131,072 characters stops the feed

- **Found by** the independent test of the clients.
- **Showed as** `field larger than field limit (131072)` for a text cell of 200,000 characters. The manual allows lines of 1,048,576.
- **Cause:** the `csv` module's default limit applies.
- **Proposed fix:** call `csv.field_size_limit(MAX_RECORD_CHARACTERS)` in `records.py`. It was not attempted. That limit is global to the process, and also ends a quoted cell that never closes.
- **Test:** `test_long_cell_within_the_line_limit_is_fed` in `tests/known_bugs/test_feed_inputs.py`, an expected failure with a passing control.

The design in [A stored schema for CSV input](../feed-schema.md) has since replaced this code and its test.
