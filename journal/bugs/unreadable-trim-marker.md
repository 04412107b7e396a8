# An unreadable trim.json kept a coordinator from opening its log

- **Found by** the independent test of the fix.
- **Showed as** an `OSError` from `LogWriter`, if a read of `trim.json` failed with EIO. A flipped bit there was repaired.
- **Cause:** EIO counted as damage in the log's segments and manifest, but not in this file.
- **Fix:** it is damage here too, and the file is rewritten.
- **Test:** `test_unreadable_trim_marker_is_rewritten`.
