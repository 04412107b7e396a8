# A restart ended a quarantine

- **Found by** the independent test of operator tools.
- **Showed as** a quarantined worker that was a holder again without `uncordon`.
- **Cause:** a restart after the release ended every kind of drain.
- **Fix:** only `uncordon` ends a quarantine.
- **Test:** `test_quarantine_survives_restart`.
