# An exception that `forward` caught halted the job

- **Found by** the independent test of clients.
- **Showed as** "forward calls max where it called new_zeros", at the first batch for which `max` raised inside a `try`.
- **Cause:** a call that raised had no record, so a later stage gave it the next call's. If both had one name, it silently skipped the handler.
- **Fix:** with `compute_version`, and in validations, the record has the exception's class, arguments and attributes, and later stages raise it again.
  An exception that they cannot rebuild [still has no record](local-exception-skips-handler.md).
- **Test:** `test_caught_exception_is_raised_in_later_stages`.
- **Cost:** such a step that an unreleased commit with `compute_version` logged does not replay.
