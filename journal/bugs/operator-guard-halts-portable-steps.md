# The operator guard halted steps that had no unportable operator

- **Found by** an independent test of the guard, with a running job of 0.5.0.
- **Showed as** `could not find kernel for HigherOrderOperator custom_function_call` in the first step after the upgrade, for `torch.vmap` of an `autograd.Function`. In a unit test, the guard also raised `AttributeError` once a library had registered a kernel without a schema.
- **Cause:** higher-order operators dispatch in Python, where the fallback of the guard's dispatch key does not apply. PyTorch also lists operator names that have no schema.
- **Fix:** the key falls through in every higher-order operator, and such names are skipped.
- **Test:** `test_portable_branch_keeps_its_bits` and `test_kernel_without_a_schema_is_ignored` in `tests/compute/test_operator_guard.py`.
- **Cost:** none.
