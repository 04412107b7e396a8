# A later stage reads a tensor from `torch.from_numpy` without a layer's writes

- **Found** during the fix of [writes to arrays](array-write-misses-later-stage.md).
- **Shows as** wrong weights if the example batch misses the write. Otherwise `check` refuses the model.
- **Cause:** `torch.from_numpy` is no recorded call, so each stage has its own tensor.
- **Failed attempt (0fe1b72, undone for tensors):** writes were sent for each tensor whose storage is not resizable. That flag is no part of the state:
  a restored attribute is resizable, and `numpy()` clears the flag. The independent test of the fix created the attribute in the first `forward`.
  Its writes were sent in the split's trial and in step 1 only, so a model that had been refused trained with an error of 0.24 relative to PyTorch's update.
- **Not tried:** sending the writes to every tensor that no call returned. That includes buffers and attributes, whose copies in other stages are guarded, and copies each of them twice per call.
- **Tests:** `test_rare_write_to_a_tensor_from_numpy_trains_or_is_refused` is expected to fail. `test_write_to_a_tensor_from_numpy_is_refused` covers the regression.

The design in [A contract for model code](../model-contract.md) has since replaced this code and its test.
