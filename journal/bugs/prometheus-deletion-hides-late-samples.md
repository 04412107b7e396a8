# Deleted samples hid late ones in Prometheus

- **Found by** a reading of the manual's limits.
- **Showed as** a missed sample if its range had also lost one.
- **Cause:** only a count that rose was a change.
- **Fix:** a range also has the sum of its values, and the forecaster reads any range again whose count or sum differs. For a model that takes rows, a count that
  falls remains no error, since retention lowers it too.
- **Test:** `test_late_sample_is_found_although_others_of_its_range_were_deleted` in `tests/feed/test_prometheus.py`, whose last case is an expected failure.
- **Cost:** twice the queries for a count, and up to 1 KiB more in a cursor.
