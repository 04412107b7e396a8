# Damage to a data key of one etcd member went undetected

- **Found by** the review of admitted limits.
- **Showed as** no failure in a test: members were compared only on their guard keys, so a coordinator could adopt a damaged value.
- **Cause:** the same as for [SQLite](store-bit-flip.md).
- **Fix:** the same checksum, which a coordinator verifies whichever member it reads. A member with an old disk can still roll etcd back. The copies rebuild it, and [reads no longer trust it](stale-reads-after-store-rollback.md).
- **Test:** `test_every_flipped_bit_and_every_lost_key_is_detected`, `test_lagging_follower_does_not_adopt_a_damaged_store`.
- **Cost:** damage is found when a coordinator reads the whole store, and not by a scrub. Until then nothing uses the value.
