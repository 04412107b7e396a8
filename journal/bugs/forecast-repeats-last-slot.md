# `forecast` started at the slot of the last empty row

- **Found by** the independent test of [the fix for longer intervals](forecast-skips-next-slot.md). No release had it.
- **Showed as** a forecast that started a day or a month early after a clock change, or one poll early after a poll that was 1 s late.
- **Cause:** the row's time was rounded down with a tolerance from the series' jitter, which is 0 if few polls deviate.
- **Fix:** the tolerance is at least a sixth of the time since the previous row. So an hourly table that ends at 23:00 still keeps the next daily slot.
- **Regression:** the independent test of that fix had two hourly series, at :00 and :55. The second one's row counted as the first one's early poll, so its forecast skipped a slot. The tolerance is now at most half of the shortest time from an empty row to the next value: `test_row_of_another_series_shortly_before_a_slot_does_not_take_it`.
- **Test:** `test_empty_row_that_is_slightly_early_has_its_slot` in `tests/forecasting/test_forecast_times.py`.
- **Cost:** `forecast` sorts the times of each series that has empty rows.
