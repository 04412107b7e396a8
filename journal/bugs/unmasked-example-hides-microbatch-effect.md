# An example batch without masked values hides two warnings

- **Found by** the independent test of clients.
- **Showed as** no warning, and training that differs from PyTorch's. One model's `compute_loss_weight` counts rows beside a masked loss. Another imputes the batch's mean.
- **Cause:** `check` compares the microbatches with the whole example batch, on which both models are exact.
- **Open:** no fix was tried, for lack of time. `check` does not know which values a model takes for masked.
- **Test:** `test_effect_of_masked_values_causes_a_warning_or_trains` is expected to fail. It passes with masked values in the example batch.

The design in [A contract for model code](../model-contract.md) has since replaced this code and its test.
