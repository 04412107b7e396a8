# Gradient accumulation through `zero_grad` dropped batches

- **Found by** the independent test of clients.
- **Showed as** an error of 1.1 relative to PyTorch's update, for an optimizer that steps and clears in every fourth call. The weights were those of every fourth batch alone.
- **Cause:** a stage discards its gradients after each step. The acceptance test's reference cleared the module too, and never called the optimizer's `zero_grad`.
- **Fix:** between its steps, the reference calls a `zero_grad` that is not PyTorch's. If no nonzero gradient has been cleared since before `step`, the job is refused, with the remedy.
  An empty method counts only if `step` names `zero_grad`, since a wrapper may have a stub that nothing calls.
- **Not tried:** keeping the gradients. They would become part of the state, which changes the images and the sums of shards.
- **Open:** accumulation for some parameters, or only in later steps. A wrapper that alternates between two optimizers also keeps some gradients, and is right,
  so refusing every kept gradient would refuse it. A running job is not tested.
- **Regression, kept:** the independent test of the fix had two correct wrappers refused: one clears only its master weights' gradients, and one alternates between optimizers of
  different branches. The error names the remedy, and the old bug was silent: `test_zero_grad_of_master_weights_is_accepted`, expected to fail.
- **Tests:** `tests/compute/test_gradient_accumulation.py`. `PartlyAccumulating` is expected to fail.
- **Cost:** none for PyTorch's `zero_grad`. An `update` of such a job is refused until its optimizer is changed.
