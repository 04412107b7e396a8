# A truncated log copy verified as intact

- **Found by** the independent test of backups.
- **Showed as** `log verify` and `replay` that succeeded for a part of the steps.
- **Cause:** a short last segment looked like an append in progress.
- **Fix:** the copy's manifest records its last step, under the checksum. Copies of earlier releases have none.
- **Test:** `test_verify_fails_unless_replay_succeeds`.
- **Cost:** one more key in a copy's manifest.
