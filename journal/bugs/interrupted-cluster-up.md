# An interrupted first `cluster up` could not restart

- **Found by** the independent test of the operator's tools.
- **Showed as** exit code 1 with etcd.
- **Cause:** only memory recorded that members were new.
- **Fix:** they are new until a coordinator has a copy of the store.
- **Test:** `test_cluster_up_with_etcd_starts_after_an_early_interrupt`.
