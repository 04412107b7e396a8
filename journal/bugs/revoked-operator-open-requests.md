# A revoked operator completed open requests

- **Found by** the independent test of the operator's tools.
- **Showed as** a batch and a revocation accepted 30 s after `revoke`.
- **Cause:** only the headers were authorized.
- **Fix:** authorization repeats after each block of a body, before each operation, and before a read is answered.
- **Test:** `test_revocation_ends_open_request`.
