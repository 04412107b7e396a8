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
