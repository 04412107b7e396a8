# A nearly full disk could not be trimmed

- **Found by** the independent test of backups.
- **Showed as** a refusal of a 13 kB snapshot with 205 MiB free.
- **Cause:** every received snapshot had to leave 256 MiB free, on the leader and on its followers.
- **Fix:** the reserve is at most the snapshot's own size.
- **Test:** `test_trim_accepts_small_snapshot_on_nearly_full_disk`.
- **Cost:** none.
