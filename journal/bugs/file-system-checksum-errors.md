# A file that failed with `EUCLEAN` or `EBADMSG` was never replaced

- **Found by** an independent test of the core.
- **Showed as** a restarted holder that read its checkpoint 157 times in 80 s, while commits waited and a healthy holder existed.
- **Cause:** only `EIO` counted as damage. ext4 and XFS return the other two for damaged metadata.
- **Fix:** `DAMAGE_ERRNOS` lists all three, for checkpoints, step records, small files and the coordinators' log.
- **Test:** `test_files_with_damaged_file_system_metadata_are_replaced`.
- **Cost:** none.
