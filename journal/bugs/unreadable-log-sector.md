# An unreadable sector of the log was never repaired

- **Found by** the independent test of coordinators.
- **Showed as** `log copy` that failed while `status --check` and `safe-to-stop` succeeded.
- **Cause:** only wrong bytes counted as damage, and EIO did not.
- **Fix:** EIO marks the entry as damaged, so it is rewritten from a peer. A successful scrub clears the mark, and a start never truncates an unreadable entry.
- **Test:** `test_unreadable_entry_is_damage_and_is_never_truncated`.
- **Cost:** none.
