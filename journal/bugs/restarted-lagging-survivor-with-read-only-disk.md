# A lagging survivor on a read-only disk was never copied

- **Found by:** the independent test of workers.
- **Symptom:** It could not store the steps that it lacked, and the job stayed halted beside idle spares.
- **Cause:** Only holders counted as sources, and a restarted worker is a learner until it has the head.
- **Fix:** In a lost stage, a verified learner at or above the retention floor that has a disk error, drains or is stalled counts as a source.
- **Test:** `simulation/test_last_copies.py`, `survivor_with_a_read_only_disk_is_copied`.
- **Cost:** None.
