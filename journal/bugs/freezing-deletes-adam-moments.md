# Freezing part of a stage deleted its Adam moments

- **Found by** the independent test of the operator's tools.
- **Showed as** a layer that was 0.16 from PyTorch's, ten steps after a second update had unfrozen it. A stage that was frozen as a whole kept its moments.
- **Cause:** `BlockwiseAdam` has entries only for parameters with `requires_grad`, and an update or a successor dropped the others.
- **Fix:** with `compute_version`, an image keeps the moments and step counts that its parent has for such parameters, after the fixed tensors.
  Each update copies them, as it does frozen weights. An image lists its own tensors, so the format is the same. A parameter that was never trainable gets none.
- **Cost:** freezing no longer shrinks the state, and each step copies and hashes those moments. That was not measured.
- **Tests:** `test_frozen_layer_keeps_its_adam_moments`, and `test_unfrozen_layer_continues_as_in_pytorch` with an upgrade, a successor and another split.
