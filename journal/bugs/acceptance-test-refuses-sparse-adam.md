# The acceptance test refused a sparse embedding with Adam

- **Found by** the independent test of models. No release had the bug.
- **Showed as** "Adam does not support sparse gradients" from `check`, for a job that `5548648` trains like its dense equivalent.
- **Cause:** the native Adam makes a sparse gradient dense, and the unsplit reference gave it to PyTorch's as it was.
- **Fix:** the reference makes it dense for `Adam` and `AdamW`.
- **Test:** `test_boolean_buffer_and_sparse_gradient_are_accepted` in `tests/compute/test_acceptance.py`.
- **Cost:** none.
