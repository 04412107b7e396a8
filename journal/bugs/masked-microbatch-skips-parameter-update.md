# A layer that only masked rows used lost its momentum and decay

- **Found by:** the independent test of models.
- **Symptom:** With `compute_loss_weight`, an expert's update was 37% off.
- **Cause:** A microbatch of weight 0 had no backward pass, so the gradient was `None` instead of zeros.
- **Fix:** That microbatch runs a backward pass in which every gradient is replaced by zeros, since its own loss can be NaN.
- **Test:** `tests/compute/test_zero_gradients.py`.
- **Cost:** A fully masked microbatch takes as long as any other.
