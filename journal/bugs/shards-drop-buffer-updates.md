# Shards dropped a counter's increments

- **Found by** the developers, as a limit of shards, and shown by the independent test of models.
- **Shows as** a count of 12 outliers instead of 24, in a buffer that the example batch does not change.
- **Cause:** a step keeps the buffers of shard 0, which is right for running statistics, and only the example batch is tested for sums.
- **Tried and undone:** a `TorchFunctionMode` found the buffers that the passes only add to in place, and every shard's increment was applied. That gave 24. But the independent test of the fix showed that any such mode makes PyTorch drop the `weight` of `l1_loss`, also in an upgraded job, and that `n = n + k` and `n[i] += k` were missed. A mode also turns off PyTorch's fast paths, so the fix endangered every sharded model with a buffer.
- **Rejected:** comparing the shards' values misses equal counts. Refusing each buffer that the example batch does not change would halt averages that start late, which the manual allows.
- **Left to try:** classify a changed buffer in a repetition of the shard whose results are discarded.
- **Test:** `test_buffer_that_only_a_later_batch_changes_has_the_rows_of_all_shards`, which is expected to fail, and `test_loss_keeps_its_weights_in_a_stage_with_a_buffer` in `tests/compute/test_shards.py`.
