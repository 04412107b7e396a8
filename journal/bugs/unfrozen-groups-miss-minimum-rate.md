# An unfrozen stage has wrong rates under a plateau's `min_lr`

- **Found by** the independent test of the frozen stages.
- **Shows as** weights that differ from PyTorch's by up to 0.03, without an error, after an update unfreezes a whole stage. The model has its own `build_stage`, and `create_optimizer` omits frozen parameters and empty groups, and gives the groups other rates than the optimizer's default. With `min_lr = 0`, the weights are right.
- **Cause:** the empty optimizer has one group with the default rate, which reaches `min_lr` after another number of reductions, or starts below it. Unfreezing applies that group's ratio to every group. An update that freezes groups with different ratios is refused.
- **Test:** `test_unfrozen_groups_have_the_minimum_rate_of_a_plateau_or_are_refused`, whose case `True` is expected to fail.

The design in [The update and schedule rules, and the upgrade to them](../contract-upgrade.md) has since replaced this code and its test.
