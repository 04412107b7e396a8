# A cancelled rollback of an idle job left an empty step

- **Found by:** the audit of updates and rollbacks.
- **Symptom:** The log had a step without a submitted batch. The audit and the manual were then changed to allow it.
- **Cause:** The leader stored the rollback's empty batch when the rollback began.
- **Fix:** The step is only reserved, and the commit's transaction stores its batch. The checkers and the manual allow no such step again.
- **Test:** `test_cancelled_rollback_of_an_idle_job_leaves_no_trace` in `tests/coordinator/test_rollback_requests.py`.
- **Cost:** Producers of an idle job get backpressure while the holders restore the state.
