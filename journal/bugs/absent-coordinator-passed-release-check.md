# A coordinator that was down passed the release check

- **Found by** the independent test of the operator's tools.
- **Showed as** 16 of 40 batches of `rollback --retrain` being trained on, after a coordinator that had missed the upgrade returned and led. After an `update`, that coordinator exited.
- **Cause:** the check skipped each peer without a heartbeat, which is every absent peer after the leader's restart.
- **Fix:** such a peer counts as current only if the job has a `compute_version`, which no earlier release can read.
- **Test:** `test_coordinator_that_the_leader_never_heard_blocks_only_a_legacy_job` in `tests/simulation/test_compute_upgrade.py`.
- **Cost:** until a job of an earlier release has its `compute_version`, `update` and `rollback` need each coordinator to have reported once to the leader's process.
