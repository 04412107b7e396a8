# A grand total without a time is fed if earlier totals have one

- **Found by** the independent test of the feed's fixes.
- **Showed as** a last row `LEEDS Total,,200` in a model's batch, with no notice, in a report with a dated `LEEDS Total` for each day. The forecaster stops at such a row with `column 'time' is empty`.
- **Cause:** since fcd03df1, a label is a category once a row has it with a time. Its parent skipped and named the row. Release 5548648 did not skip it.
- **Fix:** none yet. Delete the row. A refusal that names both readings would lose no category and feed no total.
- **Test:** `test_grand_total_after_timed_totals_is_not_fed` and `test_forecaster_skips_a_grand_total_after_timed_totals` in `tests/known_bugs/test_feed_rotation_and_totals.py`.
