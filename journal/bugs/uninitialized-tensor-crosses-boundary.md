# Uninitialized bytes crossed a stage boundary

- **Found by** the independent test of models.
- **Showed as** two quarantined workers, and a log that did not replay.
- **Cause:** a `new_empty` tensor that the stages fill in turn was sent and hashed whole.
- **Fix:** in a step, model code's `empty`, `empty_like`, `new_empty`, `new` and `Tensor(size)` give zeros, and so does NumPy's `empty`. A build zeroes tensors up to 1 MiB.
- **Test:** `test_model_code_allocates_no_uninitialized_tensor` in `tests/compute/test_exact_state.py`.
- **Cost:** one further allocation and fill for each such call.
