# A lost `trim.json` was never repaired

- **Found by** the independent test of backups.
- **Showed as** a coordinator that reported a damaged log permanently, and failed `log verify`.
- **Cause:** a log without the file started at step 1, so its trimmed segments counted as damage that no peer could repair.
- **Fix:** without the file, the absent segments that the base snapshot covers count as trimmed, and the file is rewritten.
- **Test:** `test_missing_trim_marker_is_repaired`.
- **Cost:** none.
