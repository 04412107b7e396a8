# A probe's temporary file survived a restart

- **Found by** a sweep of the simulator: seeds 5520403 and 5820101 at a70a405.
- **Showed as** F3: `probe.tmp` remained in the data directory of a worker, and of a coordinator.
- **Cause:** a crash during a readiness probe, or a power loss after its unsynced deletion, leaves the file. Only the next probe deleted it.
  A worker's witness, revocation and revision files had the same gap.
- **Fix:** a node deletes these temporary files when it opens its directory. They are listed by name, since an operator's files can be there too.
  A failed deletion does not stop the start, since a read-only disk can have a stage's last copy.
- **Test:** `tests/simulation/test_temporary_files.py`.
- **Cost:** one directory listing at each start.
