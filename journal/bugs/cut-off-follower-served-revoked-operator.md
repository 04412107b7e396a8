# A cut-off follower served a revoked operator

- **Found by** the independent test of the operator's tools.
- **Showed as** the log and a snapshot, 45 s after `revoke`.
- **Cause:** a follower needed a leader only once.
- **Fix:** it serves for 20 s after it last heard a leader or a majority, and lacked no witnessed transaction.
- **Test:** `test_cut_off_follower_serves_no_revoked_operator`.
