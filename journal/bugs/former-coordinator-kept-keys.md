# A former coordinator kept its keys as a worker

- **Found by** the independent test of the operator's tools.
- **Showed as** a worker that never registered.
- **Cause:** an update ignored the role.
- **Fix:** a new role gets a new key, and the etcd files are deleted.
- **Test:** `test_former_coordinator_gets_worker_certificate`.
