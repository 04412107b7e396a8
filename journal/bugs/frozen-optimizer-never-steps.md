# A frozen stage's optimizer counts no steps (open)

- **Found by** the independent test of the operator's tools.
- **Shows as** a backbone that moved by 0.055 instead of 0.004 in ten steps after an update had unfrozen it. The optimizer kept its own step count in its groups.
- **Cause:** a stage that starts frozen omits `step()` unless it has a gradient or a hook, since a `step` may need at least one gradient.
- **Tried and not kept:** always calling `step()`, and ignoring its exception in such a stage. A prototype corrected an optimizer that counts first, but not one that
  first stacks the gradients' norms. It also changes the digests of logged steps, and no time remained to test it with other optimizers and with upgrades.
- **Test:** `test_optimizer_of_an_unfrozen_stage_has_counted_every_step`, expected to fail.
