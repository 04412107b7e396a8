# Freezing part of a stage deletes its Adam moments (open)

- **Found by** the independent test of the operator's tools.
- **Shows as** a layer that is 0.16 from PyTorch's, ten steps after a second update has unfrozen it. A stage that is frozen as a whole keeps its moments.
- **Cause:** `BlockwiseAdam` has entries only for parameters with `requires_grad`, and an update drops the others.
- **Fix:** none was attempted, for lack of time. Keeping them changes the layout of such a stage's image.
- **Test:** `test_frozen_layer_keeps_its_adam_moments`, expected to fail.
