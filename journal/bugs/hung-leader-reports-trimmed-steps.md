# A leader with a hung disk reported steps that its peers have trimmed

- **Found by** the independent test of [the fix for hung reads](hung-leader-disk.md).
- **Showed as** timeouts of `log copy` and the loss curve, with `log_retention_steps`, once the peers trimmed during the hang. Nothing was lost.
- **Cause:** `ReplicatedLogReader.get_first_step` counted the local range although it was unreadable.
- **Fix:** once a local read is overdue, the leader reports the first step of the peers' logs, and keeps reporting it. A waiting read of an earlier step gets the error of a trimmed step,
  after which `log copy` starts again and the client repeats a request for the curve. On real processes, with a FIFO as the leader's first segment, both then took 0.6 s.
- **Cost:** a disk that is only slow, for over 1 s, also shortens a copy. It omits only steps that the peers have deleted, and that the leader was about to delete.
- **Test:** `test_first_log_step_is_readable_after_peers_trim`.
