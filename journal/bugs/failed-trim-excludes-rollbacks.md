# A failed `log trim` excludes rollbacks (open)

- **Found by** an independent test, as a lead, and then reproduced on real processes with a failing rename of the uploaded snapshot.
- **Shows as** "the log was trimmed up to step 10" from `rollback --to-step 5`, while the log starts at step 1 and has no base snapshot. Without the failed trim, that rollback succeeds. No data is lost.
- **Cause:** the leader stores `base_step` before the snapshot enters the log, which orders trims and rollbacks. Nothing lowers it again.
- **No fix was attempted.** The [trim's error](failed-trim-denies-its-effect.md) says that it can still take effect, and it can: after a failed sync the file is in place, and peers copy it.
  To lower `base_step`, the leader would have to know that no coordinator, not even an absent one, has that file. That needs a change of the protocol.
- **Test:** `test_rollback_passes_the_step_of_a_failed_trim`, expected to fail.
