# `export --every` exited when another export held the directory

- **Found by** the independent test of backups.
- **Showed as** exit code 1 with "is in use by another livestage process".
- **Cause:** the lock conflict had the type of a permanent error.
- **Fix:** it is retried, as is an operating system error such as a full disk.
- **Test:** `test_periodic_command_continues_after_a_lock_conflict_and_a_full_disk`.
- **Cost:** none.
