# One new cell made `evaluate` report a worse model as better

- **Found by** an independent test of forecasts.
- **Showed as** "43.1% below the better naive forecast's", for a model whose error was 194% above it.
- **Cause:** a baseline that one series lacked had no mean, so the last value counted as the better one.
- **Fix:** model and baseline are compared on the series that have that baseline. Each such subset has a row with its count, and an item in `partial_means`.
- **Test:** `test_baseline_is_compared_on_the_series_that_have_it` in `tests/forecasting/test_outliers.py`.
- **Cost:** none.
