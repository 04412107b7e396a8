# A frozen stage's optimizer counted no steps (partly open)

- **Found by** the independent test of the operator's tools.
- **Showed as** a backbone that moved by 0.055 instead of 0.004 in ten steps after an update had unfrozen it. The optimizer kept its own step count in its groups.
- **Cause:** a stage that started frozen omitted `step()` unless it had a gradient or a hook, since a `step` may need at least one gradient.
- **Fix:** the stage calls `step()` in every update, as PyTorch does. Where it omitted the call before, it ignores an exception, and keeps what `step` had changed until then.
  Without `compute_version` such a stage has no optimizer, so released logs are unaffected. The images of twelve of PyTorch's optimizers, with and without schedulers, had the same bytes before and after.
- **Tests:** `test_optimizer_of_an_unfrozen_stage_has_counted_every_step`, and `test_unfrozen_stage_continues_the_schedule_of_its_optimizer`, whose open cases are expected to fail.

| Still open | Why |
|---|---|
| `step` fails or returns without a gradient before it counts, such as one that first stacks the gradients' norms | Tried: the call does not correct it. It would need the other stages' gradients |
| `create_optimizer` omits frozen parameters, and `build_stage` splits the model itself | The stage has no optimizer. [Fixed with `build_version`](update-cannot-freeze-whole-stage.md), so open only for jobs that an earlier release started |
| An earlier release ran the frozen steps | The stage had no optimizer then, and counts from the upgrade. Not attempted |
