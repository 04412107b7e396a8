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
