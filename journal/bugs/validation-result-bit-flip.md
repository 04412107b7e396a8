# A flipped bit changed a stored validation result, event or curve point

- **Found by** the fix for the [store's checksum](store-bit-flip.md), and shown by its independent test.
- **Showed as** a wrong value that was served as stored, or as hidden items after a flip in their count.
- **Cause:** the checksum covers only the job's keys.
- **Fix:** each item, curve point, count and observation has a digest. A damaged value is omitted, and the count is then taken from the pages. A write by an earlier release has no digest, and leaves no outdated one.
- **Test:** `tests/coordinator/test_history_integrity.py`.
- **Cost:** 16 bytes for each item, in the new keys `page/N/digests`. The damaged value is not repaired.
