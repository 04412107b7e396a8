# Two outages hid a dead feed

- **Found by** the review of admitted limits.
- **Showed as** no condition after 60 s without a batch.
- **Cause:** any interval that occurred twice was the feed's period.
- **Fix:** the period must occur five times, or take 90% of the time.
- **Test:** `test_dead_feed_is_reported_after_two_outages`.
