# A learning-rate scale broke weight constraints

- **Found by** the independent test of models.
- **Showed as** row norms of 2.5 instead of 1 with `learning-rate --scale 3` and a normalizing hook.
- **Cause:** the whole change of the weights was scaled, including the hook's.
- **Failed attempt, undone:** only the change by PyTorch's own `step` was scaled, unless the surrounding code named a rate or a further `step`. The independent test of that fix found two regressions.
  A hook's weight decay by an attribute named `step_size` was no longer scaled, with an error of 4.9 times the update. And existing logs with a scaled constraint neither replayed nor restarted.
- **Open:** a hook's write does not show whether it is an update or a constraint. Scaling `lr` instead was rejected without a trial: after a step that writes `lr`, the unscaled rate is unknown.
- **Test:** `test_learning_rate_scale_keeps_a_weight_constraint` in `tests/compute/test_training_loop_code.py`. Four cases are expected to fail, and `decay_by_step_size` covers the first regression.
