# A rollback exceeded `max_disk_mb`

- **Found by:** the independent test of updates and rollbacks.
- **Symptom:** 21.4 MB were in use with a cap of 16 MB.
- **Cause:** The rollback's step record is a whole state, beside two checkpoints.
- **Fix:** A holder frees that space before it reports ready, and checkpoints after the step. It refuses the rollback if its cap is below 3.2 states.
- **Test:** `test_consecutive_rollbacks_stay_within_max_disk_mb` in `tests/coordinator/test_rollback_requests.py`.
- **Cost:** A cap from 2.2 to 3.2 states must be raised for a rollback.
