# Backups, splits and rollbacks together

Each had been tested alone. These runs used real processes on four cores. The checks: a backup's log replays to the bytes of a full-state export,
and `log verify` passes. Runs marked * also had `update_delay = 1`, `"auto"`, int8, 2-bit gradients and a running feed, each of whose rows had to be in the log once, in order.

## Bugs

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a restore, `backup --every` was refused for good, so trims stopped too | A backup that had read the store before the loss waited, finished against the restored job, and became the newest one | It checks the history again before it writes its index. So a job that is lost just then loses that backup | `backups::backup_that_outlasts_a_restore_stores_the_restored_history` |
| `restore` refused a trimmed job after a rollback to step 0 | That step's snapshot has the initial digests, so it counted as step 0 | A snapshot that matches its step's commit record has that step | `snapshots::replay_from_a_snapshot_of_a_rollback_to_step_0_needs_no_earlier_step` |
| A worker that joined for a restore, and lost its disk within a minute, could never use its name again | The restored store lacked its key, and a member without one counts as the fleet file's | The restore keeps the joins and revocations of the job on the empty disks | `backups::restore_keeps_the_keys_that_joined_on_the_empty_disks` |
| `status` showed an old coordinator that returned after a restore and `history choose` as refilling, without end | Only two of the three kinds of other history were reported | An abandoned copy of the store is reported too, with the advice to keep its data | `log_verifier::status_names_an_abandoned_coordinator_instead_of_a_refill` |

## What held

- \* Restores of backups taken while a rollback was loading or pending, while a split held the job, and at a split's own step.
- \* A rollback to a split's step, a restore, and a second rollback, both with retraining. A restore to before a split, and the split again.
- \* Old workers with the lost history's split, and its coordinator: the job stops, and `history choose` and `carry-over` work.
- \* Nine splits with a drain, a SIGTERM, a kill, a freeze or a leader's crash in one of three phases. All nine committed.
- \* Six interrupted restores of a split job, with coordinators that restarted or lost their disk before the repeat.
- \* A rollback to a float32 revision, directly followed by a split. Splits that turn the four settings off and on. No weight or moment changed.
- A job of release 4c704af5, restored from a backup before its upgrade, then split and restored again.
- A successor job with joined workers, restored after a split without its first model code and its `initial_snapshot`, on disks too small for the first split.
- Retention with `backup --every`, a split, and a rollback to the base snapshot, over 2,600 steps.

## Left open

A failed trim keeps its `base_step`. To release it, the store would need one reservation for each coordinator, in an order that a delayed message cannot
break. A wrong release would let a rollback discard a log's base, whereas the present refusal loses nothing.
