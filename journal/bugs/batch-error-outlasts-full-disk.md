# A coordinator's batch write error outlasted the full disk

- **Found by** the independent test of the core.
- **Showed as** `cannot store a batch` in an idle job after the disk had space again. `status --check` warned, and `safe-to-stop` refused the other coordinators.
- **Cause:** only a successful write cleared the error, and a failed write was retried only while its batch was pending. The batch's log entry could fit in the segment's last block, which discarded the batch.
- **Fix:** the discarded batch is written again in each tick, and its file deleted at once, until a write succeeds. A probe of one byte would also have passed on a disk that still has no room for a batch.
- **Test:** `test_write_error_of_a_logged_batch_lasts_as_long_as_its_cause` in `tests/coordinator/test_full_leader_disk.py`.
