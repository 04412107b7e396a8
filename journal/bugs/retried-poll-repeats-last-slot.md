# One retried poll made `forecast` start a slot early

- **Found by** the independent test of [the limit of the tolerance](forecast-repeats-last-slot.md). A regression of 613e5e4.
- **Showed as** a forecast from 16:35:01 for a table that ends at 16:35:00, and one that started a day early after a clock change.
- **Cause:** `min_gap_lead_time` is a minimum over the whole history. One empty row 1 s before its retry limited the tolerance to 0.5 s.
- **Fix:** a row of another series is early for the slot of the next value, whereas a failed poll is on time and its retry is late. An empty row no longer counts if it is nearer than that value to the slot, on the grid of either neighboring value.
- **Rejected, not tried:** a median of the lead times would ignore another series that has a row only once a day.
- **Measured:** of 3,000 generated tables with jitter, retries, missed polls and a second series, 52 had a wrong first slot before, and 21 have one now. One was right before and is wrong now: another series' last row is 5 s before a slot, no earlier row shows that, and only a retry had kept the tolerance low. Of the 21, 19 start a slot late, and in 18 of those another series polls 5 s before each slot of 60 s.
- **Open:** if both neighbors of the retry are late too, the failed poll has the times of an early row of another series (`test_early_empty_row_has_its_slot_after_a_retry_between_late_polls`, an expected failure).
- **Test:** `test_early_empty_row_has_its_slot_after_a_retried_poll` in `tests/forecasting/test_forecast_times.py`.
- **Cost:** one more median for each series that has empty rows.
