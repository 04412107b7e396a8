# A fully masked batch with a finite loss was skipped

- **Found by:** the independent test of models.
- **Symptom:** With `count.clamp(min=1)`, the step had a NaN loss, and neither the optimizer nor the schedule advanced.
- **Cause:** Weights that sum to 0 were normalized to NaN.
- **Fix:** The microbatches are then weighted by their rows, so `compute_loss` decides.
- **Test:** `tests/compute/test_zero_gradients.py`.
