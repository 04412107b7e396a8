# An update unfreezes a stage with the built rates of its groups

- **Found by** the independent test of the frozen stages.
- **Shows as** weights that differ from PyTorch's by 0.002, with [the model of the successor's bug](successor-continues-empty-optimizer.md), if an update or a successor with the same split unfreezes the stage.
- **Cause:** the empty optimizer has one default group, so `step` never decayed the rates of the groups that the stage has after unfreezing.
- **Why it is open:** the successor's fix takes those rates from another stage's image, and here a stage reads only its own. Creating the frozen stage's groups from temporarily trainable parameters might correct it. That was not attempted, since it changes what `create_optimizer` sees.
- **Test:** `test_stage_with_an_empty_optimizer_is_unfrozen_as_in_pytorch`, whose cases `rates-None` and `rates-2` are expected to fail.

The design in [The update and schedule rules, and the upgrade to them](../contract-upgrade.md) has since replaced this code and its test.
