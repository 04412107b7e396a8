# `update` cannot freeze a whole stage (partly open)

- **Found by** the independent test of the operator's tools, as a lead, and then reproduced on real processes.
- **Showed as** "it is of optimizer AdamW, but the model has NoneType". The job continues unchanged. The model has its own `build_stage`, and `create_optimizer` selects the trainable parameters. With `split_sequential`, the update succeeds.
- **Cause:** such a frozen stage has no optimizer, and an update drops only one that has no tensors.
- **Fix:** with `build_version`, every frozen stage keeps an empty optimizer, as it did [for `ReduceLROnPlateau`](unfrozen-stage-ignores-plateau.md). That also corrects [its count of steps](frozen-optimizer-never-steps.md).
- **Test:** `test_update_freezes_a_whole_stage`. On real processes, the update then succeeded. `test_unfrozen_stage_joins_the_schedule_of_the_others` has a second model, whose frozen stage still has no optimizer.
- **Cost:** the state digests of such a stage change under `build_version`, which no release has.
- **Open:** a job without `build_version` keeps its digests, and so the refusal: that case is expected to fail. By reading, so does a `create_optimizer` that raises an exception of its own without trainable parameters.
