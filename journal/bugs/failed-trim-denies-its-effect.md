# A failed `log trim` denied a snapshot that it had stored

- **Found by** an independent test, as a lead, and then reproduced on real processes with `EIO` from the sync of the log's directory.
- **Showed as** "the snapshot was not stored", while it was the log's base snapshot, and rollbacks to earlier steps were excluded.
- **Cause:** errors before and after the leader stored the trim's step had one message.
- **Fix:** a later error is `unavailable`, so the client repeats the upload until its timeout, and says that the trim can still take effect.
- **Test:** `test_trim_that_fails_after_its_check_does_not_deny_its_effect`.
- **Cost:** that failure takes the client's timeout.
