# An override of `train()` was not called

- **Found by** the independent test of models.
- **Showed as** a batch normalization that the override freezes, but that updated its statistics.
- **Cause:** only modules that were built in evaluation mode got `train()`.
- **Fix:** with `compute_version`, the root gets it, while other stages' parameters are still on the meta device.
- **Regression:** the independent test of the fix found that a module's own `train(loader)` was called. A `train` that takes no mode is now bypassed.
- **Test:** `test_model_trains_as_unsplit[train_override]`.
- **Cost:** such a job computes other bits after its next update.
