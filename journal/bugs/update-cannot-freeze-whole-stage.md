# `update` cannot freeze a whole stage (open)

- **Found by** the independent test of the operator's tools, as a lead, and then reproduced on real processes.
- **Shows as** "it is of optimizer AdamW, but the model has NoneType". The job continues unchanged. The model has its own `build_stage`, and `create_optimizer` selects the trainable parameters. With `split_sequential`, the update succeeds.
- **Cause:** such a frozen stage has no optimizer, and an update drops only one that has no tensors.
- **Tried:** with `build_version`, `_set_empty_optimizer` keeps the empty optimizer of every frozen stage, as it does [for `ReduceLROnPlateau`](unfrozen-stage-ignores-plateau.md).
  The update then succeeded on real processes, and the `own_split` case of [the frozen optimizer's count](frozen-optimizer-never-steps.md) passed too.
  `tests/compute` passed with it, after one test had stopped requiring that such a stage has no optimizer. It is not applied, since no time was left for an independent test. It does not help a job that an earlier release started.
- **Test:** `test_update_freezes_a_whole_stage`, expected to fail for that model.
