# A write through a view that crossed a boundary had no gradient

- **Found by:** the independent test of models.
- **Symptom:** With `outputs[:, i].copy_(layer(x))`, the layer never trained.
- **Cause:** The receiver detached each view separately, so a write to one gave the others no history.
- **Fix:** The payload names the views that have one base, and they share one detached tensor.
- **Test:** `tests/compute/test_differential.py`, layers `WrittenView`.
