# Reissued and removed keys stayed valid

- **Found by** the review of the manual's admitted limits.
- **Showed as** HTTP 200 for the old key.
- **Cause:** only names could be revoked.
- **Fix:** `init` lists serial numbers in `obsolete-keys.toml`, and the leader adds them to the revocation list.
- **Test:** `test_obsolete_key_is_refused`.
