# A temporary file on a read-only disk withheld the last copy

- **Found by:** the independent test of workers.
- **Symptom:** The only survivor restarted on a read-only file system, and the job stayed halted.
- **Cause:** Claiming the directory failed if a temporary file could not be deleted, or a directory could not be synced.
- **Fix:** `EROFS` from those calls is ignored. The first write reports the disk.
- **Test:** `simulation/test_last_copies.py`, `survivor_with_a_read_only_disk_is_copied`.
- **Cost:** None.
