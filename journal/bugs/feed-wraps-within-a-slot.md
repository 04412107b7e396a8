# A counter lost the wraps that its faster polls showed

- **Found by** reading the code, after the independent test of clients found a shortened interval misread.
- **Symptom:** while most polls still had the old interval, a 32-bit counter that gained over 2^32 in it gave a lower rate.
- **Cause:** only the first poll of each slot was used.
- **Fix:** the increases between all polls of a slot are summed.
- **Cost:** none.
- **Test:** `test_faster_polls_show_the_wraps_within_a_slot`.
