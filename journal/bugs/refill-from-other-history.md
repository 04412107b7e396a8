# An emptied coordinator copied the other history's log

- **Found by** the independent test of coordinators.
- **Showed as** 20 abandoned entries in two of three logs after the runbook for two histories.
- **Cause:** every live peer was a source, unless its witness was abandoned or had another key.
- **Fix:** a peer is a source of entries and base snapshots only if the copy contains its witness, and that witness covers its log.
- **Test:** `test_emptied_coordinator_refills_only_from_its_own_history`, and the simulator's `histories` profile.
- **Cost:** a peer that has just restarted is no source until it has a witness of its last step.
