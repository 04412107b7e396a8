# A rollback exceeded `max_disk_mb`

- **Found by:** the independent test of updates and rollbacks.
- **Symptom:** 21.4 MB were in use with a cap of 16 MB.
- **Cause:** The rollback's step record is a whole state, beside two checkpoints.
- **Fix:** A holder frees that space before it reports ready, and checkpoints after the step. It refuses the rollback if its cap is below 3.2 states.
- **Test:** `test_consecutive_rollbacks_stay_within_max_disk_mb` in `tests/coordinator/test_rollback_requests.py`.
- **Cost:** A cap from 2.2 to 3.2 states must be raised for a rollback.
- **Open, by analysis only:** Two states would do if the record became the next checkpoint once the retention floor has passed it. That needs checkpoint
  readers that accept a record, and a hard link, since the disk model lets a power loss drop both names of a rename between directories.
  It changes how a stage's only durable state is stored, for a case that is refused without a loss, so it was not built.
- **Expected to fail:** `test_rollback_works_with_each_max_disk_mb_that_a_worker_accepts`.
