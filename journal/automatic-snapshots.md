# Automatic snapshots

**Problem.** `recover` replayed from step 0 unless an operator had kept an export. Even with an export of the head it copied the whole
log: 324 MB for 1,500 steps. It now copies one entry in that case.

## Who takes them

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| A service on the operator's host, as before | Not a default, and one disk |
| The leader exports, and followers copy the file | The leader's link carries the state three times, and its loop serves two of them |
| A follower exports, and another copies the file | A second transfer to build, repair and resume, which saves the workers one export |
| **Two followers each export their own** | Chosen. One rule covers the period, a lost or new coordinator and a damaged file |

The rule looks at the snapshot that would remain after the loss of any one coordinator. If it is too old, or precedes a revision or a
rollback, the follower with the oldest snapshot exports. Snapshots can be recomputed, so nothing about them is in the metadata store.

The export runs in a child process, since one loop decrypts under 1 GB/s. The API still refuses coordinators' certificates: the parent
answers the child's two questions from its own copy of the store. The check of a file used to rebuild a stage in memory, and now hashes it chunk by chunk.

In one run with 2 x 300 MB and three holders a stage, on a host with a load average of 30, a snapshot took 1.9 to 2.4 s. The steps beside
one took 0.25 to 0.39 s, and the others 0.23 to 0.38 s. An exporting coordinator's peak memory was 34 MB above the leader's.

## The period

A fixed time wears out the disk for a large state, and a fixed number of steps starts a process every few seconds for a tiny one. So
the period is a write budget of 3 MB/s, with at least 256 steps and 10 s. For 24 GB at 2 s a step, a recovery replays at most about
4,000 steps, and a 1 TB disk is written 0.26 times a day. The age comes from commit times, so restarts do not postpone a snapshot.

## Trims and rollbacks

A trim behind step B and a rollback to a step before B exclude each other, and only the client checked that, before its upload. Both now
go through the leader's transactions: it stores B unless a committed or pending rollback spans it, and refuses rollbacks behind the stored B.

The first plan let each coordinator trim behind its own snapshot. Then the newest base has no replica, and no peer's older one can repair it.
So peers copy the base with the stored step, by the repair path. That also ended the need for all coordinators in `log trim`.

Keeping every snapshot of the retention period would take 76 for a week at 24 GB. One is kept as the next base, so the log has N to 2N steps.
Counting from a coordinator's own base was wrong: two followers then trimmed three steps apart, and each base was copied to all.

## The disk forecast

The slope of the free space jumps with each snapshot and each other user of the disk, so the forecast uses the log's growth. The
warning compares the free space with what was really logged in 24 hours. Extrapolating a first minute would warn about every backfill.

## The rules of snapshots, trims and copies

- Two coordinators each export one, and check the file against the commit record. One that is refilling, cannot write or does not hear the leader
  is passed over. The leader takes part only if no other can, or if the others do not hear each other.
- One is due after 256 steps and 333 s for each GB of state, but at least 10 s. For 24 GB that is 2.2 hours, or 260 GB of writes a day.
  The job key `snapshot_interval_steps` replaces this rule. One is also due after a rollback, and after a revision's first step.
- Each coordinator keeps its newest three and, for rollbacks, the first of the current revision, and checks them periodically. It takes none that would leave under 2 GiB free, and deletes
  them, the oldest first, to keep 1 GiB free for the log.

`verify` checks the manifest, checksums, batches, the hash chain and the base or initial snapshot of every current coordinator, and that they
agree. It exits with 1 if one is damaged or does not answer. A weights-only initial snapshot of an earlier release's job has no checksum,
so `verify` builds each stage from it. Without the job's first model code, it calls the file not verified, and exits with 1. A trim replaces the file.
If a trim changes a log meanwhile, `verify` starts that log again. After five attempts it exits with 1, and calls the log not verified.
`copy` checks and writes every step that the leader has, and starts again if a trim deletes steps that it has not read yet.
`LOG_DIR` is new or empty, and can be a mount point. It has no `manifest.json` until the copy is complete.
If neither a majority nor a stage confirms that it still leads, later steps may exist: `copy` then writes to `LOG_DIR.unconfirmed`, or to `LOG_DIR/unconfirmed` if `LOG_DIR` exists, and exits with 1.
`replay` needs nothing else, apart from your model's package.

`trim` uploads the snapshot to the leader, and the other coordinators copy it, an absent one when it returns. Each checks its
tensors, stores it in the log, and only then deletes all but the last 2,048 earlier steps, in segments of 256. Replay then starts
from that *base snapshot*, and no rollback goes behind it. **The deleted batches cannot be restored**: to keep them, make [backups](../docs/backups.md), beyond which no trim goes.
A trim is refused, and retention waits, while a holder needs those steps to restart, because its disk has no space for a newer checkpoint.

With `log_retention_steps = N` in the job file, the coordinators trim behind their automatic snapshots. At least the last N steps can
then be replayed, and at most about 2N and one snapshot interval. The 2,048 steps before them also stay on disk.
[`livestage update`](../docs/updates.md) sets it for a running job.

A coordinator checks the base snapshot again at each start and periodically (every 10 hours for 36 GB), and replaces a
damaged one with a peer's.

Nothing is deleted unless an operator asks, or sets `log_retention_steps`. The leader first stores the snapshot's step as
`base_step` in `data/settings`, which orders trims and rollbacks. A trim then stores the verified snapshot as `base.safetensors`, and
deletes the segments that end more than 2,048 steps before the snapshot's step. A restarted worker needs the
commit records after its checkpoint, which is up to 1,400 steps old unless its disk has no space for the next one. The leader
refuses a trim that would delete those of a holder.
