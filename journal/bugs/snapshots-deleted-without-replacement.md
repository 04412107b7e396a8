# Snapshots were deleted for one that could not be taken

- **Found by** the independent test of backups.
- **Showed as** 1 of 3 snapshots left, with 1.9 GiB free.
- **Cause:** files were deleted before it was known whether that frees enough.
- **Fix:** nothing is deleted for a new snapshot, an upload or a peer's base snapshot unless the space then suffices.
- **Test:** `test_snapshots_are_deleted_only_if_that_frees_enough_space`.
- **Cost:** none.
