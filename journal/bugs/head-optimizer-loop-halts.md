# A loop over the groups of the head's optimizer halts the job

- **Found by** the independent test of the fixes for [`update`](group-update-escapes-rate-guard.md) and [`enumerate`](enumerated-groups-escape-rate-guard.md).
- **Showed as** a halt of a correct model, which `check` accepts. A wrapper has one optimizer for the body and one for the head, and a rare branch of the loss lowers the head's rate.
- **Cause:** `_sets_every_group` takes any `X.param_groups` for the groups of all stages. An assignment to an item already halted. 7858ec1 and bf3941e added the two other forms, which trained correctly before.
- **Open:** those fixes stay, since the bug that they fix gives wrong weights with no error. No other fix was tried, for lack of time.
- **Test:** `test_loop_over_the_groups_of_the_head_optimizer_trains` is expected to fail. A loop that tests the group's name passes.

The design in [The update and schedule rules, and the upgrade to them](../contract-upgrade.md) has since replaced this code and its test.
