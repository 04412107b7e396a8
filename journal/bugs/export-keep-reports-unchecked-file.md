# `export --keep` reported a damaged file as exported

- **Found by** the independent test of backups.
- **Showed as** a successful export after which no kept snapshot could be restored.
- **Cause:** a file with the head's name counted as its export.
- **Fix:** a file counts only if its tensors match the commit record, and a new one is read back before it is published. Each name of a tied weight is checked.
- **Test:** `test_damaged_and_foreign_files_displace_no_snapshot`.
- **Cost:** an export reads up to N files.
