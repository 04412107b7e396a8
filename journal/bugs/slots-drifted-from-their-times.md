# Slots did not follow absolute time

- **Found by** an independent test of forecasts.
- **Showed as** a daily peak 4.5 hours late, for 10-minute rows with `interval = 900`. Daily forecasts had the wrong local date after the clocks went back.
- **Cause:** each row's slot was counted from the previous row, which absorbs jitter but also any other period. Days were 86,400 s.
- **Fix:** rows whose rounding errors add up are counted from the first of their run. If that holds for most rows and the interval is stated, slots start at its multiples, so they no longer depend on the first row.
  With a `zone`, intervals of over 90 minutes that divide a day, and longer ones, follow its clock, unless the rows at a clock change follow UTC.
- **Test:** `tests/forecasting/test_absolute_slots.py`.
- **Cost:** a feed whose stated interval is not its rows' period draws other batches. A period within 2.3% of the interval still counts as the interval.
