# An update during a rolling upgrade ended the old coordinators

- **Found by** the independent test of upgrades.
- **Showed as** two followers with `5548648` that exited after an update of the learning rate, and no commit afterwards.
- **Cause:** every revision of this version has `compute_version`, which they cannot decode. Only the leader's own revision and rollbacks checked the peers' release.
- **Fix:** updates have the same check as rollbacks, and are refused until the coordinators are upgraded.
- **Test:** `test_update_is_refused_while_a_coordinator_cannot_read_it`.
