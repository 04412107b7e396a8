# `init` promised to revoke a key that it did not know

- **Found by** the independent test of the certificate fixes.
- **Showed as** the advice to copy an `obsolete-keys.toml` that did not exist, and HTTP 200 for the old key.
- **Cause:** a fleet directory of `5548648` has no key ids, so the serial number is unknown once a name's directory has been moved away.
- **Fix:** `init` says which old keys stay valid. A [later fix](reissue-kept-unrecorded-key.md) revokes such a key.
- **Test:** `test_reissue_revokes_unrecorded_key`.
