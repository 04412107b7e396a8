# `cluster up` waited for a revoked worker

- **Found by** the independent test of the operator's tools.
- **Showed as** a cluster that never became ready.
- **Cause:** it counted all workers.
- **Fix:** it omits the stored revoked names.
- **Test:** `test_cluster_up_is_ready_after_a_revocation`.
