# A checkpoint's write error outlasted the copy that replaced it

- **Found by** the independent test of the core.
- **Showed as** a holder that still reported `cannot write a checkpoint` after its disk had space again and it had caught up by a copy. `safe-to-stop` and `drain` refused the stage's other holders until its next checkpoint, which an idle job never writes.
- **Cause:** only a successful write of the same kind of file cleared an error. After a copy, the failed checkpoint is not retried.
- **Fix:** a copy, which is a synced checkpoint, clears the checkpoint's error. Clearing a step record's error too [hid a full disk](copy-hides-record-error.md). Neither the test nor the original case needs that.
- **Test:** `test_copy_ends_the_write_errors_of_the_files_that_it_replaces` in `tests/simulation/test_copy_write_errors.py`.
