# A learning-rate scale broke weight constraints

- **Found by** the independent test of models.
- **Showed as** row norms of 2.5 instead of 1 with `learning-rate --scale 3` and a normalizing hook.
- **Cause:** the whole change of the weights was scaled, including the hook's.
- **Fix:** only the change by PyTorch's own `step` is scaled, also inside a subclass. If the surrounding code names a rate or a further `step`, it is part of the update, and everything is scaled as before.
- **Open:** a constraint is still scaled beside such code, or in an optimizer that extends none of PyTorch's. Scaling `lr` instead was rejected without a trial: after a step that writes `lr`, the unscaled rate is unknown.
- **Test:** `test_learning_rate_scale_keeps_a_weight_constraint` in `tests/compute/test_training_loop_code.py`.
- **Cost:** scaled steps with such hooks have other bits under `compute_version`.
