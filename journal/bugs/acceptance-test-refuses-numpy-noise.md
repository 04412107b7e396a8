# The acceptance test refused an optimizer with NumPy noise

- **Found by** the independent test of models. No release had the bug.
- **Showed as** a refusal by `check` that blamed an optimizer which "combines the parameters of several stages".
- **Cause:** random updates and gradients are not compared, but only PyTorch's default generator was watched.
- **Fix:** the other default generators, global ones and new unseeded ones are watched too.
- **Test:** `test_optimizer_that_draws_noise_is_accepted` in `tests/compute/test_acceptance.py`.
- **Cost:** none.
