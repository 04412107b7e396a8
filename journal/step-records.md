# What a step record holds, and for how long

## Problem

At full size a middle stage receives 32 MB and sends 32 MB per step. The starting design synced all 64 MB
every 2 s: 2.8 TB per holder and day before checkpoints, and all of it ahead of the vote.

Outputs were stored for one reason. If a stage's only survivor is a few steps behind, its inputs for those
steps exist only as the outputs of the adjacent stages.

## Options

| Option | Record bytes per step | Any one holder reaches the head |
|---|---|---|
| Inputs and outputs on disk | 64 MB | Yes |
| Inputs only; commit waits for every holder | 32 MB | Yes, but the slowest holder sets every step's time |
| Inputs only; outputs in memory and recomputed after a restart (chosen) | 32 MB | Yes, if no checkpoint is newer than a step that a neighbor may need |

The condition became the retention floor and the two promotion rules in [protocol-details.md](protocol-details.md). The old
checkpoint stays a few steps longer, and a restart replays those steps as well. The rules concern adjacent
stages only, so a halted stage does not block promotions elsewhere.

The total norm is in the commit record, so a step record could leave it out and be synced during the norm's
round trip. It stays in, because P1 says that a holder rebuilds its state from its own disk. The write
overlaps the optimizer update instead.

## Large writes bypass the page cache

Writing 256 MB files in 8 MB pieces, then `fdatasync`, on the development machine's virtual disk:

| | 1 writer | 4 writers |
|---|---|---|
| Buffered | 225 MB/s | 789 MB/s |
| `O_DIRECT` | 3,357 MB/s | 2,957 MB/s |

The first reading of 225 MB/s looked like a slow disk, and suggested that six 1.5 GB holders could not share
it. The cost is the first touch of page-cache memory in this virtual machine. Writes of 1 MiB and more now
use `O_DIRECT` through one aligned buffer per thread.
