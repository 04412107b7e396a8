# A flipped bit in the SQLite file trained a batch twice

- **Found by** the independent test of coordinators.
- **Showed as** last sequence 6 instead of 7, and batch 7 in two steps.
- **Cause:** no stored value had a checksum, and a lagging follower replaced its intact copy with the store's contents.
- **Fix:** each transaction stores a checksum of all the job's keys in the lineage. Contents that fail it are reported as `store_damaged` and never adopted, and the next takeover rewrites them.
- **Test:** `tests/coordinator/test_store_integrity.py`, and the simulator's `store_damage` profile.
- **Cost:** the leader hashes the store's contents for each transaction. A write by an earlier release has no checksum. Events and validation results have [their own digests](validation-result-bit-flip.md).
