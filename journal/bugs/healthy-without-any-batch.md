# A job without any batch stayed healthy

- **Found by** the independent test of operator tools.
- **Showed as** no condition after 60 s.
- **Cause:** `feed_idle` needed a commit.
- **Fix:** it is timed from when every stage had two holders.
- **Test:** `test_feed_without_any_batch_is_reported`.
