# Shards dropped a counter's increments

- **Found by** the developers, as a limit of shards, and shown by the independent test of models.
- **Showed as** a count of 12 outliers instead of 24, in a buffer that the example batch does not change.
- **Cause:** a step keeps the buffers of shard 0, which is right for running statistics, and only the example batch was tested for sums.
- **Fix:** when a shard changes a buffer from its built value, its passes are repeated with other inputs and other values of the buffer, and once more as they were. A sum, maximum or minimum that depends on the inputs halts the job before the shard's first piece. The trigger is a function of the state: with a record in the process, a restarted holder could refuse a committed step.
- **Tried and undone:** a `TorchFunctionMode` found the buffers that the passes only add to in place, and every shard's increment was applied. That gave 24. But the independent test of the fix showed that any such mode makes PyTorch drop the `weight` of `l1_loss`, also in an upgraded job, and that `n = n + k` and `n[i] += k` were missed.
- **Rejected:** comparing the shards' values misses equal counts. Refusing each buffer that the example batch does not change would halt averages that start late, which the manual allows. Adding the increments needs the repetitions in every step and in replay.
- **Regression:** a repetition on an all-zero batch hung a loss that draws until two labels differ, and triggered a `sys.exit`. Only floating-point inputs are now scaled, so a sum of integer inputs is missed. `SystemExit` is caught.
- **Tried and not kept:** refusing a count without an average in its module, if inputs divided by 1024 leave it unchanged. That found the rare count, but also halted a model in which every shard counts, and whose result is right. A halt only if shard 0 did not count needs that result in the pieces, which replay computes without the repetitions. Without them, a step counter under LayerDrop would halt too.
- **Fix, for flags and counts of calls:** they need no halt. If a later shard changes a strict superset of the custom buffers that shard 0 changes, the step keeps that shard's custom buffers and attributes. Merging single buffers was rejected, since a flag can mark a filled cache. This changes the bits of such steps under `compute_version`.
- **Fix, for counts of rows and sums of integers:** the forward passes are repeated with two and three copies of the rows, the second time from a distant value. A buffer to which each copy adds the same amount halts the job. Removing rows instead could hang a loss that needs two labels. Step 1 also tests a buffer that a snapshot has changed. The older test is not used there, since the increments of a converged average are rounding errors.
- **Fix, for counts that a snapshot or an earlier release has changed:** any step tests a buffer of integers that only rise, if one gains more than the shard has microbatches. An average or a count of calls does not. A buffer that adds such a constant in every step is tested in every step.
- **Regression:** the independent test of that fix upgraded a job of 5548648 with a count of rows, which then halted. That release documents that the step keeps shard 0's buffers, so a job without `build_version` omits this test: `test_upgraded_job_continues_with_the_row_count_of_shard_0`.
- **Tried and not kept:** testing each buffer once in each process. With a buffer that one branch halves and another adds to, the running holder committed step 2, and a restarted one refused it. An executor is not told which sharded steps are committed.
- **Open:** any other changed buffer is not tested after step 1, since every average would then repeat every step. An extremum of integers looks like a cache's length. Different flags of two shards have no superset.
- **Tried and not kept, for an extremum of integers:** testing a buffer that scaled inputs leave unchanged. A prototype then halted a correct model that stores its largest row count.
- **No merge of flags is exact.** One model sets `high` and `low` independently, and another sets one only while both are clear. If shard 0 has a high row and shard 2 a low one, both models' shards report the same buffers. Without shards, the first ends with both flags, and the second with `high` alone. A halt would stop the second, whose result is right. Only running the shards in series gives both results.
- **Test:** `test_accumulating_buffer_that_only_a_later_batch_changes_is_refused`, `test_count_of_rare_calls_has_all_shards`, `test_sum_that_is_independent_of_the_input_scale_is_refused`, `test_average_and_its_count_are_those_of_shard_0` and `test_search_for_accumulators_changes_no_bit` in `tests/compute/test_shards.py`.
- **Cost:** that step runs the shard's passes four to seven times. Each shard that changes a custom buffer sends its state. A sharded stage with buffers, other than those of PyTorch's normalization layers, keeps a copy of a shard's payloads.
- **Expected to fail:** `test_rare_sum_that_a_snapshot_has_changed_has_all_shards_or_is_refused[sum_rows]`.
