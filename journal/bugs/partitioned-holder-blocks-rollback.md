# One partitioned holder stopped training during a rollback

- **Found by:** the independent test of updates and rollbacks.
- **Symptom:** No commit for 75 s, with two healthy holders and a spare.
- **Cause:** The step needs every holder, and started before they had the state.
- **Fix:** Training continues until all have it. After 60 s without progress, the rollback is cancelled and names the holder.
- **Test:** `test_training_continues_while_holders_cannot_get_the_state` in `tests/coordinator/test_rollback_requests.py`.
- **Cost:** Such a holder must be reconnected or drained before a rollback.
