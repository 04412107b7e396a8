# `log resubmit` trusted a damaged copy of the store

- Found by: the independent test of backups.
- Symptom: It exited with 0, and passed on none of 10 acknowledged batches.
- Cause: With all directories present, damage counted as the torn last record of a power loss.
- Fix: A damaged copy counts only if no batch file and no log entry lies beyond it.
- Test: `tests/client/test_batch_selection.py::test_damage_that_hides_queued_batches_is_refused`.
- Cost: A power loss that tears a majority's copies under load needs `--accept-loss`.
