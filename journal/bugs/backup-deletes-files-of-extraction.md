# A periodic backup deleted files under a running `restore --log-only`

- **Found by:** an independent test of backups and splits.
- **Showed as:** "missing or unreadable" for an intact location, after the download of all complete segments.
- **Cause:** a later backup stores a completed segment as one file, and `--keep` then deletes its parts. The extraction read those last.
- **Fix:** it reads the last segment first. If a file is missing and its backup has been deleted, it continues with the newest backup, and keeps the segments that it has.
  With `--number`, it fails with the list of backups instead. A reader's lock would block the backups, and S3 has none.
- **Test:** `test_extraction_outlasts_the_deletion_of_its_backup` in `tests/operations/test_backups.py`.
- **Cost:** none. The output can have more steps than the backup that the command first named, and its last line says so.
