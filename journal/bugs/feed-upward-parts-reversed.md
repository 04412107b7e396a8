# Parts that count upward were fed in reverse

- **Found by** the independent test of the feed's fixes.
- **Showed as** the order 4, 3, 2, 1, if two parts had one modification time.
- **Cause:** only strictly increasing times showed an upward rotation.
- **Fix:** times that never decrease, and are not all equal, show it.
- **Test:** `test_rotated_parts_are_read_oldest_first`.
- **Cost:** none.
