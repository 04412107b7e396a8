# The SQLite store stopped answering after a restore, a deleted `-wal` file or a frozen writer

- **Found by** the independent test of the coordinators, and the tests of the known issues.
- **Showed as** no leader, with errors from every transaction, until all coordinators restarted or the frozen one resumed.
- **Cause:** SQLite opens the `-wal` and `-shm` files by name. A restored database was opened with the newer write-ahead log, and a new log with the old index. A frozen process keeps its lock on those inodes.
- **Fix:** the three files are one set (`stores/sqlite_files.py`). The first process that finds one of them changed removes the others, under a lock file. If the database itself remains, it is replaced by a copy of what the open connection reads, so no value is lost. A database that SQLite reports as corrupt while it is open is renamed, and the next leader rebuilds it.
  After eight busy timeouts with no commit in between, a writer deletes the `-shm` file, which starts the same replacement. A transaction is answered only if its files are current after its commit. The deletion precedes the copy, so the copy has every answered transaction. An earlier release lacks that check; to the coordinators its lost write is a rollback of the store, which their copies already cover.
- **Rejected:** deleting only the `-shm` file. An idle follower that later closes the last connection to the same database would checkpoint the deleted log over newer pages.
- **Test:** `tests/coordinator/test_sqlite_files.py`.
- **Cost:** four more `stat` calls for each transaction, and a `.lock` file. A process that freezes while it opens or replaces the files delays a replacement until it resumes.
