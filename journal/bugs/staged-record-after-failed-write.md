# A cancelled rollback left a temporary file after a failed write (open)

- **Found by** a sweep of the simulator: seed 4992521.
- **Showed as** `records/000.rollback.tmp` on one worker, 50 s after the rollback was cancelled. Its write of that record had failed with `EMFILE`. Steps kept committing, and nothing was lost.
- **Likely cause:** the write failed after the file had its name, and `RecordStore.store_record` deletes the file only while its write counts as running.
- **No fix was attempted.** A stage has one such file, which the next rollback replaces.
- **Test:** `test_cancelled_rollback_leaves_no_record_after_a_failed_write`, expected to fail.
