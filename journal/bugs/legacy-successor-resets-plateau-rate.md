# A successor of an earlier release's export can reset a reduced rate

- **Found by** the independent test of the operator's tools.
- **Shows as** a first step at 2,000 times the rate, with `ReduceLROnPlateau` and another number of parameter groups in a stage. Equal numbers, and new exports, keep the rate.
- **Cause:** with another number, `estimate_baseline` takes the stored groups for the built ones. The merge then sees `lr` as a changed setting, and keeps no ratio.
- **No fix was attempted,** for lack of time. The export's `initial_lr` has the built rate, so a fix seems possible.
- **Test:** `test_successor_of_a_legacy_export_keeps_a_reduced_rate`, expected to fail with other groups.

The design in [The update and schedule rules, and the upgrade to them](../contract-upgrade.md) has since replaced this code and its test.
