# A grand total is fed if one of the first three rows has a label

- **Found by** the independent test of the feed's fixes.
- **Showed as** a last row `LEEDS Total,,999,200` in a model's batch, with no notice, if the first or the third row was a dated `LEEDS Total`. If it was the fifth, the feed stopped. The author of 0c33568e had named the case.
- **Cause:** `SummaryFinder._category_indices` exempts the whole column, so the check for an ambiguous label does not apply.
- **Test:** `test_grand_total_after_an_early_timed_total_is_not_fed` in `tests/known_bugs/test_feed_members_and_labels.py`, an expected failure with a passing control.

The design in [A stored schema for CSV input](../feed-schema.md) has since replaced this code and its test.
