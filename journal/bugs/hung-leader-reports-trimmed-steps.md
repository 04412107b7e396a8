# A leader with a hung disk reports steps that its peers have trimmed

- **Found by** the independent test of [the fix for hung reads](hung-leader-disk.md).
- **Showed as** timeouts of `log copy` and the loss curve, with `log_retention_steps`, once the peers trimmed during the hang. Nothing was lost.
- **Cause:** `ReplicatedLogReader.get_first_step` counts the local range although it is unreadable.
- **Open:** no fix was tried. Omitting the local range while a read is overdue would also let a disk that is only slow shorten a copy, and needs a test on real processes.
- **Test:** `test_first_log_step_is_readable_after_peers_trim` is expected to fail.
