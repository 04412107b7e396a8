# No option feeds an ambiguous label in a column without a name

- **Found by** the independent test of the feed's fixes.
- **Showed as** an error that ends with `pass --text-column` and no argument, for a table `,time,row_id,load` with the category `Average` both with and without a time. `--text-column ''` is refused, and so is a name for the column once rows were fed. 65432810 feeds all rows.
- **Cause:** since 0c33568e, only `--text-column` declares such a label a category, and a column without a name is not among those that it accepts.
- **Test:** `test_option_for_an_ambiguous_row_has_an_argument` in `tests/known_bugs/test_feed_members_and_labels.py`, an expected failure with a passing control.

The design in [A stored schema for CSV input](../feed-schema.md) has since replaced this code and its test.
