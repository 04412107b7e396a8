# `create_optimizer` did not get the user's module

- **Found by:** the independent test of models.
- **Symptom:** Groups differed from PyTorch's, hooks edited a copy, and gradient hooks ran twice.
- **Cause:** It got a plain container, and after an exception a copy of the tree. The first call's effects stayed.
- **Fix:** It gets the real module. Listing all stages' parameters by default would break hooks that read `module.parameters()`, so
  only a failed call is repeated that way, after its hooks and attributes are undone. An upgraded job keeps its group count.
- **Test:** `tests/compute/test_optimizer_creation.py`.
