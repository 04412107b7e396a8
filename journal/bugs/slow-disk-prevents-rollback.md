# Holders with slow disks could never roll back

- **Found by:** the independent test of the fix.
- **Symptom:** Where the sync of one state took 36 s, the rollback was cancelled, also in a paused job. 5548648 completed it.
- **Cause:** The timeout of 25 s, which protects training, also applied where no training waited.
- **Fix:** A paused job waits for 600 s, and the error of a running job says so.
- **Test:** `test_paused_job_waits_for_disks_that_sync_the_state_slowly` in `tests/coordinator/test_rollback_requests.py`.
- **Cost:** None. The stall of a running job has [its own fix](cancelled-rollback-blocks-step-records.md).
