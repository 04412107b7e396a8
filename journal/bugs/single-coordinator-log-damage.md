# A single coordinator lost a damaged batch, header or segment end

- **Found by** the review of admitted limits.
- **Showed as** a log that replayed only from a later snapshot, or as commits that stopped for good after 256 steps.
- **Cause:** the log had no redundancy without peers.
- **Fix:** the [mirror](damaged-record-blocks-restart.md) restores a damaged entry, a truncated segment and a deleted one. A restored entry must fit the hash chain on both sides.
- **Test:** `test_log_is_repaired_from_its_mirror`, `test_mirror_is_rebuilt_and_yields_its_space`.
- **Cost:** as there. The loss of the disk, or of both copies of an entry, still needs three coordinators or a `log copy`.
