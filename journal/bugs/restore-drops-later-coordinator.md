# A restore dropped a coordinator that was added after the backup

- **Found by:** an independent test of restores.
- **Showed as:** with an old `client.toml`, a healthy job on fewer coordinators than ran, so that one disk's loss could lose acknowledged batches.
- **Cause:** neither the backup nor the earlier coordinators' files named the added one. A known one was dropped too if it did not answer at that moment.
- **Fix:** `init --update` writes `fleet_coordinators` into each `coordinator.toml`, and a restore refuses a client that lacks one. etcd's members would not tell for SQLite or an external store.
- **Test:** `test_restore_refuses_a_client_without_a_coordinator_that_was_added_after_the_backup` in `tests/provisioning/test_coordinator_change.py`.
- **Cost:** directories of an earlier release get the key with their next `init --update`.
