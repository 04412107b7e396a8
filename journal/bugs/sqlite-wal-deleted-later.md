# No coordinator led after SQLite's `-wal` file was deleted

- **Found by** the tests of the known issues.
- **Showed as** a store that failed every transaction until a restart, if its files were deleted one after another.
- **Cause:** the store was reopened only when the database's inode changed.
- **Fix:** it is also reopened when the inode of the `-wal` file changes.
- **Test:** `test_sqlite_files_are_deleted_one_after_another`.
- **Cost:** one `stat` for each transaction.
