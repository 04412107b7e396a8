# An older read log misplaces rows, or is refused

- **Found by** the independent check of the fixes to the operator's tools.
- **Showed as** 40 rows that were never trained, or 80 that were trained twice, with exit 0. The state directory was backed up with unsubmitted rows. The job was then updated, continued with another `--rows-per-batch`, and backed up.
  Without an update, a copy was refused if two files had grown between the two backups.
- **Cause:** the replay counts all batches after the checkpoint with the checkpoint's size, and compares none after an update. The copy also lacks the order of later reads.
- **Undone:** the manual and an error message had [recommended](feed-refused-after-restore.md) any earlier copy. The message no longer does. The manual requires a copy that was taken with the coordinators' while the feed was stopped, which makes the restore an ordinary restart.
- **Open:** the feed does not detect an older copy, and no check was built. The read log alone cannot show it, since it equals that of a feed that submitted those batches itself before the update.
  The job's log has each batch's row count and revision, but a model's `build_batch` may return another count than it was given, and the steps may be trimmed or uncommitted.
- **Test:** `test_older_read_log_misplaces_no_row_after_an_update` and `test_older_read_log_continues_with_two_growing_files` in `tests/feed/test_restored_job.py`, both expected failures with a passing control.

The design in [The feed's position and the identity of files](../feed-identity.md) has since replaced this code and its test.
