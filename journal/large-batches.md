# Large batches and the refill of a log

## Problem

Batches of 16 MiB on 1 Gbps links caused false halts with no fault. The leader sent each one whole to two followers and
ten holders, which is 1.6 s of its link in every 2 s. The holders' copies shared a connection with their views. Every
party repeated its request after 0.3 to 0.8 s, whatever was in flight. A log's refill repeated 2 MiB the same way, and
the base snapshot had a second chunked copy of its own.

## Options

The first three were compared on paper.

| Option | Why not |
|---|---|
| Push on the bulk connection, with a timeout that grows with the size | The leader's link still carries all twelve copies, and no timeout fits every link |
| Holders pass the batch to each other | A second kind of source, which comes and goes |
| Read every batch | Adds a round trip to each step of every job |
| Push up to 256 KiB, and read the rest in paced ranges from all coordinators (chosen) | |

A reader asks every source for the first 4 KiB, which it needs anyway to learn the size, and shares the rest among those
that answer. Assigning ranges to all sources at once would make each batch wait 1 to 8 s for a dead coordinator.

The log is read as the bytes of its segments, 8 MiB at a time, since they are equal on all coordinators. One object for each
entry would cost two disk operations and a message for each step.

## Measured

Network namespaces on one host with other load, three coordinators, five holders a stage, one run each.

| Case | Result |
|---|---|
| 20 batches of 16 MiB, one every 2 s, 1 Gbps | Committed in 39 s, 1.0 times the needed bytes, no halt, no leader change |
| 6 batches of 63 MiB, one every 8 s, 1 Gbps | 44 s, 1.0 times, no halt, no leader change |
| Refill of 134 MB at 50 Mbit/s, under a feed | 26 s from the stop to a healthy status, three times. The wire takes 21 s |
