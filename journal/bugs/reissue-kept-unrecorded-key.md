# `--reissue` left a key valid whose certificate was gone

- **Found by** the review of revocations.
- **Showed as** a successful request with the old key, in an earlier release's fleet directory.
- **Cause:** a key was revoked by its serial number, which nothing recorded.
- **Fix:** such a name gets a cutoff, which revokes all its certificates that were issued before the command.
- **Cost:** a new kind of entry in the revocation list, and 1 s.
- **Test:** `test_reissue_revokes_unrecorded_key`.
