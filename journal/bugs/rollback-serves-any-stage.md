# `rollback` served any stage's state to a worker

- **Found by:** the independent test of the operator's tools.
- **Symptom:** A holder of stage 0 received all weights of stage 1.
- **Cause:** The command's server did not check the reader.
- **Fix:** It serves a holder only the stage that the leader's status gives it.
- **Test:** `test_state_is_served_only_to_holders_of_its_stage` in `tests/coordinator/test_rollback_requests.py`.
- **Cost:** None.
