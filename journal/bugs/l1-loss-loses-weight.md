# `l1_loss` lost its weight outside the layers

- **Found by** the independent test of a fix for shards.
- **Showed as** the refusal of a correct `ModuleModel` by the acceptance test.
- **Cause:** PyTorch omits `weight` when it passes `l1_loss` to a `TorchFunctionMode`, and the root `forward` runs in one.
- **Fix:** a wrapper of that dispatch adds it, except in a step without `compute_version`, which keeps its bits.
- **Test:** `test_model_trains_as_unsplit[weighted_l1_loss]`.
- **Cost:** one more Python call for each function of `nn.functional` under a mode.
