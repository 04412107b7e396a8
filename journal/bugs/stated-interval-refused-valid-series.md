# With `interval`, a cell that started to carry traffic ended the feed

- **Found by** an independent test of the clients.
- **Showed as** "rows with the same time have different values", although no two rows had the same time.
- **Cause:** the polls that a stated interval averages were checked as collisions, against differences that an idle period had lowered.
- **Fix:** collisions are checked on the grid of the series' own polls.
- **Test:** `test_polls_that_a_stated_interval_averages_are_no_collisions` in `tests/forecasting/test_absolute_slots.py`.
- **Cost:** with `interval`, each series is laid on two grids.
