# After a counter's poll period was raised, no new row was used

- **Found by** an independent test of the clients.
- **Showed as** a flat forecast of 0.34 times the traffic, a week after polls changed from 5 to 10 minutes.
- **Cause:** each increase over more than 1.5 of the series' intervals counted as a missed poll.
- **Fix:** eight similar durations in a row are a poll period. A 32-bit counter must also be too slow to wrap twice in it, at twice its highest rate.
- **Test:** `test_counter_keeps_its_increases_after_the_poll_period_rises` in `tests/forecasting/test_absolute_slots.py`.
- **Cost:** none.
