# A backup without a current snapshot was reported as verified

- **Found by:** an independent test of backups and splits.
- **Showed as:** "Verified" and exit status 0 with a full work directory. The restore then replayed from step 0, and needed code that had been removed.
- **Cause:** every failure of the export was a warning, and a lost stage was not even that. An update without a step yet also hid that the kept snapshot was of an earlier revision.
- **Fix:** a backup counts only if it has a snapshot that is not due, by the commit records' revisions and the snapshot interval. Otherwise it stores the log and the queue,
  deletes nothing, and fails with the cause. Failing first would lose the batches of a job that has lost a stage, which needs a backup most.
  An attempt starts again if an update or a restore falls between its snapshot and its read of the store. `status` says when the newest backup needs earlier code.
- **Tests:** `test_backup_without_a_current_snapshot_stores_the_log_and_does_not_count` in `tests/operations/test_backups.py`, and the simulator's profile `backups`.
- **Cost:** while no snapshot can be had, trims wait, and `--keep` deletes nothing.
