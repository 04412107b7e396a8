# Autograd overwrote a deferred output gradient

- **Found by:** the independent test of models.
- **Symptom:** `linear(x) + positions.unsqueeze(0)` with one row a microbatch had an update that was 147% off.
- **Cause:** The deferred product kept the output gradient without a copy. Autograd took a view of it as `positions.grad`, and
  added later microbatches in place.
- **Fix:** The deferred product copies both operands.
- **Test:** `tests/compute/test_differential.py`, layer `Positions`.
- **Cost:** One copy of each linear layer's input and output gradient, except in the built-in forecaster.
