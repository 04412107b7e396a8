# The native Adam ignored a replaced `step`

- **Found by:** the independent test of models.
- **Symptom:** A wrapper that clamps the weights never ran, and neither did global step hooks.
- **Cause:** The native update was chosen by the optimizer's class and settings alone.
- **Fix:** It also needs every method to be PyTorch's own, no hook, no prior state and no repeated parameter.
- **Test:** `tests/compute/test_differential.py`: `modified_adamw_equals_the_unsplit_model`, `global_optimizer_hook_runs`.
- **Cost:** Such an optimizer takes PyTorch's slower update.
