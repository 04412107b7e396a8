# Periodic global pruning uses each stage's own threshold

- **Found by** the independent test of clients.
- **Shows as** an error of 1.53 relative to PyTorch's update, with a hook that prunes by a global quantile in every sixth step. `check` accepts it.
- **Cause:** a hook's `module.parameters()` lists one stage, and the acceptance test ends after four steps.
- **Failed attempt (0447737, undone):** the test extrapolated the unsplit model's counters up to 7,200,000, as [for another library's objects](foreign-counter-with-late-effect.md).
  At each step count it scaled the weights and gradients of half of the stages, and refused the job if the other half's update changed. The independent test of that fix found:
  - A hook that saves the weights every 1000 steps replaced the user's file with the trial's weights, and `check` printed nothing.
  - With a scheduler whose cost is linear in the step count, `check` took 78 s instead of 9 s.
  - `if step in {6, 500}` was still accepted, since a set compares no counter with another hash. So was pruning that a value starts.
- **Not tried:** blocking writes to files during the trial, with a timeout. A hook can also send requests or start processes.
- **Rejected without a trial:** a guard in the running job. A stage cannot tell a reduction over all layers from one over a block that it holds entirely.
- **Tests:** `test_late_global_pruning_is_refused` is expected to fail. `test_check_does_not_run_the_hook_of_a_later_step` covers the overwritten file.

The design in [The update and schedule rules, and the upgrade to them](../contract-upgrade.md) has since replaced this code and its test.
