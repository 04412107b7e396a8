# A feed that needs no old files

## Problem

The first read log named each batch's rows, so a restart parsed every file again: 28 to 31 s after a million rows of 19
columns, and longer every day. For the same reason no file could ever be deleted or compressed, and a spool filled its disk.

## Options

| Option | Result |
|---|---|
| Keep the row log, and skip entries of missing files | Not built. The forecaster's windows come from all retained rows, so the last batch cannot be rebuilt. Rows of a deleted file that fill no batch are lost |
| Checkpoint offsets and state, and reread the rows after the checkpoint | Not built. A file deleted between checkpoints has the same two faults, and a checkpoint at the end of each file writes 24 MB for a file of one poll |
| A checkpoint, then a write-ahead log of the parsed rows | Chosen |

The log is synced once per read of up to 1 MiB, no longer once per batch. It is replaced when its updates exceed 1 MiB and a
quarter of the checkpoint.

Three alternating runs of `benchmarks/feed.py`, wall time in seconds, on 32 cores at a load of about 25:

| Rows | Read, before | After | Feed, before | After | Restart, before | After |
|---|---|---|---|---|---|---|
| 1,000 | 0.88 to 0.90 | 0.45 to 0.51 | 0.6 to 1.0 | 0.6 | 0.6 to 0.9 | 0.6 |
| 200,000 | 4.5 to 5.1 | 3.5 to 4.9 | 11.3 to 12.9 | 10.8 to 12.9 | 5.1 to 8.4 | 1.0 to 1.1 |
| 1,000,000 | 20 to 23 | 15 to 19 | 54 to 58 | 52 to 67 | 28 to 31 | 0.6 to 1.3 |

The costs: the log is 24 MB instead of 50 KB, and holds training data, so it is private to its owner. An edit that keeps its
length, more than 1 MiB from both ends of a file that has also grown, is no longer noticed. It repeats and skips no row.
The forecaster retains every series that it has seen, so a spool in which each file is a new series still has a growing log.

## Identity of a file

Allowing deletion removes the protection against renames: the new name would be fed again. Inodes do not help, since
compression changes them and file systems reuse them at once. A file is therefore its rows: a count, and a CRC-32 per column,
which can be continued from its stored value. Byte offsets are only a shortcut, and when the bytes differ the reader
falls back to the rows. That also keeps a file usable after a spreadsheet saved it again.

Two separate files of a few rows can be equal by coincidence, so below 8 rows a match also needs the same modification time or stem.

A writer that rotates like logrotate, against a cluster and with kills, stopped the feed at the first rotation that reused the oldest
name. The tests had only used new names. A file now counts as removed if a known file takes its name, or if its name has a rotation
suffix and another first row. Reading the code found three more faults: a rename after the listing could feed a file twice, so
the inode is checked on opening; a file with the first row of its rotated predecessor was skipped as a copy; and a truncated copy
of a removed file was fed again.

## Corrections

The log now has rows that the cluster has not acknowledged, which is what made the first byte log refuse a corrected file
forever. Such rows are read again if their file has changed. After an invalid batch, the log also marks its files,
so that removing the bad file works as before. A bad row of a file that was deleted earlier can be corrected nowhere, and
needs `--discard-removed`.

## Logs of release 0.1

Their digests cover values as 0.1 parsed them, including inverted time zones and dropped columns. Trusting only their row
counts would skip the start of a file that was replaced. Requiring today's values would refuse exactly the feeds that most
need the upgrade. So the conversion parses each row both ways, once. The last batch is not compared then, since jitter and
counters legitimately change it.

## Successors

The successor inherits sequence numbers and names its predecessors, whose read logs the feed replays. A successor fed from
another directory may reuse file names. Our first rule treated all files at a new path as removed, after rewinding
them, and a test showed that it lost the old input's waiting rows. Now only a file with another first row counts as new.

Before `log resubmit`, a successor knows no producer, and a feed started from row 1. Looking for the old job's read log alone would miss a
feed on a new host, so the default producer is refused too.

`--steps` briefly had a read log, only to excuse a last batch that release 0.1 had built differently. That also excused changed
data, which shifts an own model's rows. It refuses again, as 0.1 did.

## Converting a read log

Releases up to `4c704af5` kept a *read log*, `PRODUCER.jsonl`, and their batches have no cursor. The first run converts that log, and sets `large_integers = "round"`, as they rounded. A fed file that is absent
then is refused if it returns with its first rows, under any name. Keep the read log as long as you keep backups from before the upgrade.
Only it and the state file have the positions in older files, so a feed that loses both may need `--forget-positions`.

| Case | Result |
|---|---|
| A file has changed, or `88917a0` misread its times | Refused until you declare it |
| A column has month names that are not English, or Indian digit groups | The releases passed it as text, so its files can count as changed. Pass `--text-column NAME` |
| `88917a0` had read a file that is now deleted | It stored no rows, so those that awaited a batch, and the forecaster's observations from that file, are lost |
| The read log is lost | The source is read from its start, and the job must confirm the same batches: all of a directory, and the last of a file. The forecaster skips as many batches as the job has |
| `--steps`, after a change of the model or the batch size, and without the state directory | The feed asks for `--earlier-batches COUNTxROWS`, once for each size |
| The old release misread the times of a file that still exists | The series are read again, without the observations of deleted files. The unsubmitted rows of a deleted file keep their misread times, since the read log lacks their text |
