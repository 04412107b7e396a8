# `export --keep` returned and kept an abandoned history's files

- **Found by** the independent test of backups.
- **Showed as** another history's state under the head's name, and the deletion of the newest exports.
- **Cause:** files were trusted and ranked by name.
- **Fix:** only files that match the log count, and only files older than N of those are deleted.
- **Test:** `test_damaged_and_foreign_files_displace_no_snapshot`.
- **Cost:** an abandoned history's files stay until the job has passed their steps.
