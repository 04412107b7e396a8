# Periodic global pruning used each stage's own threshold

- **Found by** the independent test of clients.
- **Showed as** an error of 1.53 relative to PyTorch's update, with a hook that prunes by a global quantile in every sixth step. `check` accepted it.
- **Cause:** a hook's `module.parameters()` lists one stage, and the acceptance test ends after four steps.
- **Fix:** if an update runs code of the model, the test extrapolates the unsplit model's counters, as [for another library's objects](foreign-counter-with-late-effect.md).
  At each step count it scales the weights and gradients of half of the stages. If the update of the other half changes, no split can compute it, and the job is refused.
  Pruning by layer and logging a global norm stay accepted.
- **Rejected without a trial:** a guard in the running job. A stage cannot tell a reduction over all layers from one over a block that it holds entirely.
- **Open:** code that a value, a counter in a buffer, or a counter with fractional increments starts; an update that draws random numbers; a paged model.
  Also a period that does not divide 7,200,000, if its counter is a tensor. `test_global_pruning_that_a_weight_starts_is_refused` is expected to fail.
- **Test:** `tests/compute/test_late_updates.py`.
- **Cost:** for such an optimizer, one more unsplit build, about six copies of the weights, and 18 to 54 updates.
