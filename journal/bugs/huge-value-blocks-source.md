# A value above 1e100 stopped the forecaster's feed despite "skip"

- **Found by** an independent test of the feed's sources.
- **Showed as** "a value exceeds the limit of 1e+100" at every start. A record in Kafka or Prometheus cannot be corrected.
- **Cause:** the series store checked the limit, after the reader had applied `on_invalid`.
- **Fix:** the reader treats it as an invalid value.
- **Test:** `test_value_above_the_limit_of_a_series_is_one_invalid_row` in `tests/feed/test_source_rules.py`.
- **Cost:** one comparison for each value.
