# Buffers stayed stale after an update under 5548648

- **Found by** the independent test of upgrades.
- **Showed as** a buffer that kept its first option's value through all later updates: after a rollback to a step before an update of 5548648, or if that update had changed the option.
- **Cause:** only the last legacy revision's images were compared with its options. And a buffer that differs from those counts as one that steps changed.
- **Fix:** no legacy update replaced a buffer, so the buffers of every legacy revision are compared alike. The changelog's remedy did nothing, and now starts with an update to the value that stayed.
- **Test:** `tests/compute/test_legacy_buffers.py`.
- **Cost:** one more build in such a rollback.
- **Left open at first:** a buffer that a legacy update left stale needed that remedy. Comparing it with the job's first options was rejected without a trial: the automatic revision would then replace it, unasked, under weights that were trained with it.
- **Tried and undone:** later revisions carried the job's first options, and an update replaced a buffer that still had their values. That corrected the buffer, but [holders disagreed during an upgrade](old-worker-ignores-initial-options.md).
- **Closed** with `compute_version` 3, which older workers refuse: the upgrade's revision has the first options, and gives the buffer the current option's values (`test_update_corrects_a_buffer_that_a_legacy_update_left_stale`).
