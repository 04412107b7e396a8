# Backups

**Problem.** After the loss of every disk, a `log copy` gave only a new job, with new certificates and step 0. A log lacks the queue, the cursors and the settings.
The options below were compared on paper; only the chosen ones were built.

## One consistent point

The metadata store already is one: each transaction has the head, the queue's records and the cursors. A backup takes the leader's values after a transaction that has taken
effect, and then fetches what they name, all of which is immutable. The leader's current copy would not do, since it can have a transaction that no majority has.
The snapshot is taken first, so its step precedes that point.

## How a restore gets the state

| Option | Verdict |
|---|---|
| A logged step installs the snapshot, and the fleet retrains the later batches | This was the plan. The state then differs from every state that the job had, since the steps after the snapshot had their own layouts, scales, skips and revisions. It also needs a store and a log to be logged in, which is the hard part either way |
| A snapshot of the last step in every backup | 36 GB every few minutes |
| **Restore the coordinators' disks, and then `recover`** | Chosen. No new kind of step, the bits of the backup's last step, and both halves were already tested: an empty coordinator beside an intact one, and lost stages |

The cost is that of `recover`: the replay after the snapshot runs on one host, for up to one snapshot interval.

## Installing into running coordinators

The operator has no shell on the nodes, so the files go through the API. Replacing the log and the store's copy under a running node would need a reset in each part that has read them.
Instead the files wait in `restore/`, one atomic file commits them, and the coordinator starts again in its process. A crash at any point takes the same path.

Empty disks start the job again at step 0, with another witness key. That job can acknowledge commands by itself: it stores obsolete keys, and upgrades an old manifest. So "empty"
means "no batch", and the restored lineage abandons that job's terms. From the first check on the coordinators do not campaign, so a feed cannot add a batch during a long upload.

The restored job keeps the old witness key. A worker that returns later with a newer witness therefore stops it, and `history carry-over` applies. With a new key it would only be ignored.

The same restart is a danger for `backup --every`: it would back up the empty job, and `--keep` would delete the real backups. So a location accepts only a lineage that contains its newest backup.

## Files

Names have the contents' digest and the index is written last, which needs no rename and so works in S3. A segment grows in parts and is stored once more as a whole when it is complete.
That doubles the upload, and keeps the index at one entry for 256 steps instead of one for each backup.

S3 has no lock that pyarrow offers. A backup lists the indexes after writing its own, and withdraws it if another has appeared, so of two concurrent ones at most one deletes files.

`--keep` never deletes a step, because retention trims the job's log on the ground that the backups have it.

## The scrub, and the alert

| Property | Rule |
|---|---|
| Incremental | A backup adds the new steps and the queue. It exports a snapshot when an [automatic one](../docs/operations.md#automatic-snapshots) would be due, and needs that much space in `--work-directory` |
| Verified | The steps are checked against the hash chain, and the snapshot against its commit record. Each file is read back before the backup counts |
| Safe to interrupt | No file changes, and none is deleted before the next backup counts |
| Scrubbed | Each backup checks the size of all older files, and reads 64 MiB of them again, plus 1 MB for each second since the last one. No file stays unread for over 30 days. A damaged one is replaced if the job still has its data, and is otherwise named in a warning |
| `--keep COUNT` | Deletes the snapshots and queues of all but the newest backups, by default 3. It never deletes a step |
| One history | A location accepts only a job that continues its newest backup. After a restore of an older one, or a `history choose` that abandons it, use another URL |

`status` shows that backup's step and age. It warns with `backup_overdue` after three times `--every` and at least 60 s, or two days without that option, plus 100 s for each GB of state.
