# A cancelled rollback left a temporary file after a failed write

- **Found by** a sweep of the simulator: seed 4992521.
- **Showed as** `records/000.rollback.tmp` on one worker, 50 s after the rollback was cancelled. Its write of that record had failed with `EMFILE`. Steps kept committing, and nothing was lost.
- **Cause:** the directory's sync can fail after the file has its name, and `RecordStore.store_record` deletes the file only while its write counts as running.
- **Fix:** a failed write deletes the file.
- **Test:** `test_failed_write_of_a_rollback_leaves_no_record`. The seed stopped reaching the fault when the copy window changed, so the test injects it.
