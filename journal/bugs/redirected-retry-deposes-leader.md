# A producer's retries deposed a healthy leader

- **Found by** the independent test of the coordinators' fixes.
- **Showed as** up to 3 elections in 65 s, for a batch that was repeated every 12 s, first at a follower.
- **Cause:** the leader acted on the follower's report before the redirected request arrived.
- **Fix:** the report must stand for 1 s.
- **Test:** `test_leader_stays_for_a_retry_that_follows_its_redirect`.
- **Cost:** a handover takes 1 s longer.
