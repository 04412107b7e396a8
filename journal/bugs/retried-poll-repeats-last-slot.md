# One retried poll makes `forecast` start a slot early (open)

- **Found by** the independent test of [the limit of the tolerance](forecast-repeats-last-slot.md). A regression of 613e5e4.
- **Showed as** a forecast from 16:35:01 for a table that ends at 16:35:00, and one that started a day early after a clock change.
- **Cause:** `min_gap_lead_time` is a minimum over the whole history. One empty row 1 s before its retry limits the tolerance to 0.5 s.
- **Fix:** none was attempted, for lack of time.
- **Test:** `test_early_empty_row_has_its_slot_after_a_retried_poll` in `tests/forecasting/test_forecast_times.py`, an expected failure.
