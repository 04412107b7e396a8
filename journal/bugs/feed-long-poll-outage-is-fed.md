# A long outage of polls stopped the feed

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** Frequent -1 counted as a value.
- **Fix:** It never counts for a trend.
- **Test:** `test_long_poll_outage_is_fed`.
