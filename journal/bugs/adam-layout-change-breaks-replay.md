# Some logs of 381b7df with Adam do not replay

- **Found by** the independent test of the fixes for models.
- **Showed as** a `replay` that fails at the digest of version 0. The model kept its AdamW in `self.optimizer`, and had a layer named `state`.
  The job continues correctly after a restart, and jobs of 5548648 are not affected. A rolling upgrade is untested.
- **Cause:** `can_passes_read_state` [disables the native Adam](adam-hides-state-from-passes.md), and so changes the layout, behind
  `compute_version`. Jobs of 381b7df already have that key.
- **Not fixed:** removing the condition would bring back wrong weights with no error. A fix needs a job key that only new jobs and revisions get.
- **Test:** `test_layer_named_state_keeps_the_layout_of_381b7df`, expected to fail. It checks the layout, and replays no stored log.

The design in [The update and schedule rules, and the upgrade to them](../contract-upgrade.md) has since replaced this code and its test.
