# TorchScript's bits depended on the age of the process

- **Found by** the independent test of models.
- **Showed as** a log that did not replay after two drains.
- **Cause:** TorchScript profiles the first calls of a function, and then optimizes it with other rounding.
- **Fix:** builds and steps run with profiling and optimization off.
- **Test:** `test_scripted_function_gives_the_same_bits_at_any_age` in `tests/compute/test_exact_state.py`.
- **Cost:** scripted code is not fused.
