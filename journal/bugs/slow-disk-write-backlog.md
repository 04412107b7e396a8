# Obsolete batch writes queued on a slow follower's disk

- **Found by** the independent test of coordinators.
- **Showed as** 121 s without a commit, once the other follower stopped.
- **Cause:** every batch was submitted to the disk lane at once, ahead of the copy of the store, and stayed there after its step was archived.
- **Fix:** one batch is written at a time, and discarded ones are skipped. Batches that wait for acceptance take turns with accepted ones.
- **Test:** `test_slow_follower_becomes_necessary[disk]`, `test_slow_disk_stores_a_new_batch_before_a_long_accepted_queue`.
- **Cost:** one turn of the event loop between two writes.
