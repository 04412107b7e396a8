# `status` advised starting a revoked coordinator

- **Found by** the independent test of the fixes to coordinators.
- **Showed as** "Start c3 before you stop another" after `revoke c3`. No release could revoke a coordinator.
- **Cause:** the health check did not know of revocations.
- **Fix:** a coordinator's status has `is_revoked`, for which the advice is its removal.
- **Test:** `test_status_advises_the_removal_of_a_revoked_coordinator`.
- **Cost:** one more field in a coordinator's heartbeat.
