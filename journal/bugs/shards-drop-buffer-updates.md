# Shards dropped a counter's increments

- **Found by** the developers, as a limit of shards, and shown by the independent test of models.
- **Showed as** a count of 12 outliers instead of 24, in a buffer that the example batch did not change.
- **Cause:** a step keeps the buffers of shard 0, which is right for running statistics, and only the example batch was tested for sums.
- **Fix:** the passes' operators are observed until they have read each buffer. If a module's changed buffers were only added to in place, the other shards' increments are added too.
- **Rejected:** comparing the shards' values misses equal counts. Refusing each buffer that the example batch does not change would halt averages that start late, which the manual allows.
- **Test:** `test_buffer_that_only_a_later_batch_changes_has_the_rows_of_all_shards` in `tests/compute/test_shards.py`.
- **Cost:** with shards, a stage with an unread buffer outside PyTorch's normalization layers runs its operators through one more Python call. Only revisions with `compute_version` change.
- **Open:** a buffer that the passes also read, such as a running maximum, cannot be told from an average.
