# A scheduler that fails in a frozen stage never unfreezes it

- **Found by** the independent test of the frozen stages.
- **Shows as** a stage that never trains, without an error. At step 10, the scheduler reads the rate of `param_groups[1]`, and adds the frozen parameters as a group. With `param_groups[0]`, the weights equal PyTorch's.
- **Cause:** the empty optimizer has one group, and [the stage ignores its scheduler's `IndexError`](scheduler-fails-in-frozen-stage.md), so the rest of that step does not run. Before that change, the job halted. Release 5548648 has the same wrong weights.
- **Test:** `test_scheduler_that_reads_a_second_group_unfreezes_its_stage_or_fails` is expected to fail.

The design in [The update and schedule rules, and the upgrade to them](../contract-upgrade.md) has since replaced this code and its test.
