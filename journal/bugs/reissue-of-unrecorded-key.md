# `init` promised to revoke a key that it did not know

- **Found by** the independent test of the certificate fixes.
- **Showed as** the advice to copy an `obsolete-keys.toml` that did not exist, and HTTP 200 for the old key.
- **Cause:** a fleet directory of `5548648` has no key ids, so the serial number is unknown once a name's directory has been moved away.
- **Fix:** `init` says which old keys stay valid. Still open: only `revoke` or `renew` ends such a key.
- **Tests:** `test_reissue_names_the_old_key_that_it_cannot_revoke`; `test_reissue_revokes_unrecorded_key` is expected to fail.
