# `python -E` gives a command a random hash seed (open)

- **Found by** the independent test of [the job's hash seed](set-order-swaps-tensors.md).
- **Showed as** two runs of `python -E -m livestage feed` that gave the same cells different indices, with no error.
- **Cause:** the restart keeps the interpreter's options, so the interpreter ignores `PYTHONHASHSEED`. `get_process_hash_seed` reads the variable, not `sys.flags.ignore_environment`.
- **Fix:** none was attempted, for lack of time.
- **Test:** `test_command_that_ignores_the_environment_has_the_hash_seed_or_is_refused` in `tests/executor/test_hash_seed.py`, an expected failure.
