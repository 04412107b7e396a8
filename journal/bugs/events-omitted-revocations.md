# Events omitted revocations

- **Found by** the independent test of the operator's tools.
- **Showed as** no event after `revoke`.
- **Cause:** none was reported.
- **Fix:** the leader reports each added entry.
- **Test:** `test_events_have_a_revocation`.
