# Two parameters' gradients shared memory

- **Found by:** the independent test of models.
- **Symptom:** With `a.unsqueeze(0) + b.unsqueeze(0)`, the update was 101% off.
- **Cause:** Autograd gave both parameters a view of one gradient, so each later microbatch was added twice.
- **Fix:** After each backward pass, a new `grad` gets its own memory.
- **Test:** `tests/compute/test_differential.py`, layer `Positions`.
- **Cost:** One copy a step of each gradient that is not deferred.
