# A late schedule selects groups by position

- **Found by** the independent test of clients.
- **Showed as** weights 57% off PyTorch's update, with no warning.
- **Cause:** each stage numbers its own groups from 0. The acceptance test compares the first steps, in which the schedules are equal.
- **Open:** no fix was tried, for lack of time. A longer trial only moves the limit, and [runs the model's later hooks](late-global-pruning-accepted.md). The manual says to select layers by name.
- **Test:** `test_late_schedule_by_position_trains_or_is_refused` is expected to fail. Selection by name passes.

The design in [The update and schedule rules, and the upgrade to them](../contract-upgrade.md) has since replaced this code and its test.
