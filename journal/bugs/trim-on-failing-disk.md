# `log trim` on a failing disk gave a traceback

- **Found by:** an independent test with disk faults.
- **Showed as:** an unhandled `OSError` in the coordinator, instead of "the snapshot was not stored" with the cause.
- **Cause:** deleting the temporary file failed too, and that error replaced the first.
- **Fix:** a failed deletion is ignored. The next upload replaces the file.
- **Test:** `tests/operations/test_trim_errors.py`.
- **Cost:** none.
