# The coordinators' log

## Problem

Three coordinators each keep the whole log. A disk can return empty, torn or with flipped bytes, and two
disks can be damaged at different steps. Memory must not grow with the log.

## Options

These were compared on paper.

| Option | Repair | Index |
|---|---|---|
| Segments that roll over at a size, truncated at the first damage | Refetch the suffix. Two disks damaged at different steps both discard entries that the other needs | A file, which can be damaged too |
| One file per step | Replace the file | The directory: 43,200 files a day at 2 s a step |
| SQLite | Page-level damage can lose many rows, and the simulator's disk cannot run it | Built in |
| 256 steps per segment, with bytes that depend only on the history (chosen) | Write the peer's bytes in place | Offsets from the headers of one segment, cached for eight |

In the chosen form a rewrite of an intact entry changes no byte, so repair needs no temporary file and is
safe under power loss. Opening reads only the last segment and the last 512 records.

A follower builds its entries from the batch that it already stored and the record that the leader sends.
A batch thus crosses each link once, and followers keep archiving while the leader's own disk is full.

## What the simulator found

The manifest was checked only at start. A byte flipped in a running coordinator's manifest made its log
unreadable (1 of 1,500 seeds). The scrub now covers it. The same review found that a flipped digit in
`trim.json` still parsed, so that file has a checksum.

## Each kind of damage, and its repair

An entry's bytes and offset depend only on the committed history. Segments are therefore identical on all
coordinators, and a repair writes a peer's bytes in place. It replaces an unreadable 4 KiB block only if it has all of the
block's bytes, since the error can be transient. Each finding is an incident in the status.

| Damage | Detected | Repair |
|---|---|---|
| Torn or damaged entry in the last segment | At start | The entry is fetched again. Valid entries after it are kept |
| Flipped bytes, an unreadable sector, a short or a missing segment | On each read, and by a scrub of up to 4 MB/s that starts again 30 s after each pass | From a peer |
| Damaged or lost `manifest.json` or `trim.json` | At start, and after each pass of the scrub | Rewritten |
| Damaged or missing `base.safetensors` | At start, and then at an average of 1 MB/s | From a peer. A copy is checked against the commit record before it replaces the file |
| Damaged or missing `initial.safetensors`, until a trim | At start, and then at an average of 1 MB/s | From the file in the node's directory. If both are damaged, `status` says so: copy another coordinator's |
| Damaged `manifest.json` in the node's directory | At start | None: the node refuses to start. Copy another node's |
| Empty disk | At start | The whole log is copied from peers, with the base snapshot if theirs are trimmed |
| Another history's log | When it reaches the store's commit records, or is refilled | None: the coordinator neither counts nor serves it, until you [rename its directory](../docs/operations.md#two-histories) |
| Another job's log | At start | None: the coordinator refuses to start |

A single coordinator repairs from `log-mirror/`, a second copy of the segments in its `data_directory`. The mirror grows while
4 GiB and four times the model's state are free, and is deleted below half of that. If both copies of an entry are lost,
the coordinator corrects one flipped bit in its header, or else reports it and appends after it. Replay then needs a full-state
snapshot of a later step. If it cannot find the next entry, [acknowledged data is missing](../docs/operations.md#acknowledged-data-is-missing).
