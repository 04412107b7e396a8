# The acceptance test crashed on a boolean buffer

- **Found by** the independent test of models. No release had the bug.
- **Showed as** a traceback from `check` and `cluster up` for any model with a boolean mask, such as `GPTBigCodeForCausalLM`.
- **Cause:** `compute_distance` converted only its first operand, and PyTorch does not subtract a boolean tensor.
- **Fix:** it converts both.
- **Test:** `test_boolean_buffer_and_sparse_gradient_are_accepted` in `tests/compute/test_acceptance.py`.
- **Cost:** none.
