# Buffers stayed stale after an update under 5548648

- **Found by** the independent test of upgrades.
- **Showed as** a buffer that kept its first option's value through all later updates: after a rollback to a step before an update of 5548648, or if that update had changed the option.
- **Cause:** only the last legacy revision's images were compared with its options. And a buffer that differs from those counts as one that steps changed.
- **Fix:** no legacy update replaced a buffer, so the buffers of every legacy revision are compared alike. The changelog's remedy did nothing, and now starts with an update to the value that stayed.
- **Test:** `tests/compute/test_legacy_buffers.py`.
- **Cost:** one more build in such a rollback.
- **A buffer that a legacy update left stale** still has the values of the job's first options. If such an update changed the options, later revisions carry those as `initial_options_patch`. A buffer with their values counts as unchanged by steps. It is replaced only by an update that changes its built value, so the automatic revision leaves it under the weights that were trained with it. That costs one more build, and the patch's length in each plan.
