# A cancelled rollback turned off `spike_factor`

- **Found by:** the independent test of updates and rollbacks.
- **Symptom:** A loss of 1e6 was trained on, with a usual loss of 1 and a factor of 10.
- **Cause:** The averages were reset when a rollback began and when it was cancelled.
- **Fix:** Only its commit resets them.
- **Test:** `test_cancelled_rollback_of_an_idle_job_leaves_no_trace` in `tests/coordinator/test_rollback_requests.py`.
- **Cost:** None.
