# `forecast` skipped the next slot of a column with a longer interval

- **Found by** the independent test of [the fix for trailing gaps](forecast-ignores-trailing-gap.md). No release had it.
- **Showed as** a daily forecast that started a day late, in an hourly table that ended at 18:00.
- **Cause:** the time of the last empty cell was rounded to the nearest slot. It also hid the calendar of a monthly column in a daily table.
- **Fix:** that time is rounded down, with a tolerance for the series' own jitter, and by the calendar for months.
- **Test:** the two `keeps_its_next_slot` tests and `test_early_poll_without_a_value_has_its_slot` in `tests/forecasting/test_forecast_times.py`.
- **Cost:** if the last empty row is earlier than that tolerance, the forecast starts at its slot.
