# A holder that was 15% slower was not exchanged

- **Found by** the independent test of workers.
- **Showed as** a leading holder that stayed, beside one that needed 18% less time.
- **Cause:** the ratio had been raised to 1.25, and the manual still promised 15%.
- **Fix:** the ratio is 1.15.
- **Test:** `test_leading_holder_is_exchanged_with_one_that_is_15_percent_faster`.
- **Cost:** noisy hosts can cause more exchanges, which copy nothing. Not measured.
