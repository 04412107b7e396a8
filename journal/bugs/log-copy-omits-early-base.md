# `log copy` omitted the base snapshot of an early trim

- **Found by** the independent test of the operator's tools.
- **Showed as** a copy that could not be replayed, after an update, a trim below step 2,305 and the removal of the old code.
- **Cause:** such a trim deletes no step, and the copy took the base snapshot only from a log that starts after step 1.
- **Fix:** the copy has that snapshot too. It is omitted if no coordinator sends an intact one, since the copy then still has every step.
  `replay` started at step 1 if the log had it. It now starts from the base snapshot, as the manual says, unless `--until-step` precedes that.
- **Second fix:** the independent test of the fix damaged that snapshot, which stopped the replay of a log with every step. Such a log now uses only an intact one:
  `test_log_with_every_step_replays_without_its_damaged_base_snapshot`.
- **Tests:** `test_copy_from_step_1_has_the_base_snapshot_if_it_is_intact` and `test_trim_that_deleted_no_step_starts_the_replay_from_its_base_snapshot`.
- **Cost:** one more snapshot in such a copy. Its steps before the snapshot are recomputed only with `--until-step`, or once the snapshot is deleted from the copy.
