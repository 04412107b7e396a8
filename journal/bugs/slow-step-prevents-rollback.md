# A job with slow steps could not be rolled back

- **Found by:** the independent test of the fix.
- **Symptom:** With 45 s of model code in each step, the leader cancelled the rollback after 25 s.
- **Cause:** A holder let the discarded call run for a whole step's duration before it interrupted its executor.
- **Fix:** Before a rollback's step, it interrupts a discarded call that has run for 10 s.
- **Test:** `test_rollback_does_not_wait_for_the_running_call_of_a_slow_model` in `tests/coordinator/test_rollback_requests.py`.
- **Cost:** Such a rollback restarts the executors.
