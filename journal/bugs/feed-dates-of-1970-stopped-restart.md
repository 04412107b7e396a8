# Dates before March 1973 stopped the second restart

- **Found by** the independent test of clients, before a release.
- **Symptom:** the feed of an unchanged file reported another last batch.
- **Cause:** `has_dates` was stored in the read log, and not restored.
- **Fix:** it is restored.
- **Cost:** none.
- **Test:** `test_feed_of_dates_in_1970_restarts_repeatedly`.
