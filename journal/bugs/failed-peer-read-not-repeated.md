# With a hung leader disk, a failed peer read was never answered

- **Found by** the independent test of [peer reads](full-leader-disk.md).
- **Showed as** a `rollback --retrain` that committed the rollback and submitted no batch, while eight clients read the log.
- **Cause:** a fifth concurrent download is refused. That read then waited only for the hung disk, and the retrainer has no timeout.
- **Fix:** each tick repeats the failed read with the fewest attempts, unless a repeat is running. Returning the peer's error instead would keep a slow disk from ever serving a step that no peer has.
- **Cost:** a read whose HTTP request has timed out is repeated too. At most 256 reads wait.
- **Test:** `test_failed_peer_reads_are_repeated_while_the_disk_hangs`.
