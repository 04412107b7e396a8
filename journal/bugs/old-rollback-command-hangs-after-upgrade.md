# A `rollback` of 5548648 did not end after an upgrade of the coordinators

- **Found by:** the independent test of the fix.
- **Symptom:** The new leader cancelled its pending rollback, and the command kept polling.
- **Cause:** The cancellation became a field of the response, which that command does not read.
- **Fix:** A request without `revision` gets the error that its release expects.
- **Test:** `test_command_of_an_earlier_release_gets_an_error_for_a_cancellation` in `tests/coordinator/test_rollback_requests.py`.
- **Cost:** None.
