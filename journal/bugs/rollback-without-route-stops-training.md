# A rollback without a link to one stage stopped training for 300 s

- **Found by:** the independent test that recorded every request.
- **Symptom:** No commit for 90 s, with all nodes healthy.
- **Cause:** Steps waited from the first request until every holder had the state.
- **Fix:** Holders download the state while they train. The step starts once all have it, and is cancelled after 25 s.
- **Test:** `test_training_continues_while_holders_cannot_get_the_state` in `tests/coordinator/test_rollback_requests.py`.
- **Cost:** `View` and `Heartbeat` gain a field. The command of an earlier release is refused.
