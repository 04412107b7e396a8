# A restore silently removed the coordinators that an old `client.toml` lacked

- **Found by:** an independent test of the operator's tools.
- **Showed as:** a healthy job with one coordinator instead of three, which lost acknowledged batches with that one disk.
- **Cause:** the restored job gets the client's coordinators, because the backup's and the nodes' lists can be older. The client's can be too.
- **Fix:** the command asks each further coordinator that the backup or a node names, and refuses if one answers. Comparing the lists would refuse every restore after a removal.
  A coordinator that was added after the backup is in neither list, so only the current `client.toml` names it.
- **Test:** `test_restore_needs_every_running_coordinator_and_gives_a_majority_the_log` in `tests/operations/test_backups.py`.
- **Cost:** up to 3 s for each removed coordinator.
