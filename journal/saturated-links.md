# Streams that fill a link for over a second

## Problem

Heartbeats and answers queued behind the streams. The leader marked healthy holders, their subscribers requested the streams
again from others, and that lengthened the queues.

## What was tried

Commits in 60 s in the simulator, of at most 30, with three stages. A stream's wire time is given for one source. The simulator's link
is one unbounded queue. *Fair* is an experiment in which small messages wait at most 50 ms behind other connections, as on the testbed.

| Change | K = 1, 1.0 s | K = 1, 1.6 s | K = 2, 0.8 s | K = 2, 1.3 s | Fair: K = 1, 1.0 s | Fair: K = 1, 1.6 s |
|---|---|---|---|---|---|---|
| None | | 2 | | 1 | 12 | 7 |
| Rejected: measure each payload's queueing delay, and keep a source that was heard within twice that | 16 | 8 | 6 | 3 | 23 | 6 |
| An overdue step keeps a source whose payloads still arrive | 5 | 2 | 6 | 2 | 23 | 11 |
| That, and a gap in most holders' heartbeats extends every timeout by its median | 23 | 7 | 24 | 7 | | |

The rejected rule counted answers as activity, so one step waited 17 s on a source that only answered. I also rejected a longer timeout for
each worker with recurring gaps, unbuilt, because it would keep a flapping holder in the leading replicas.

The cost: for 10 s after most holders had a gap of over 0.5 s, a crash is noticed that much later.

## Open

With 1.3 s or more, steps took 7 to 13 s where about 4 s would do. [Further rules](bugs/saturated-links-cause-failovers.md) fixed that, except in a job's first steps. A window of unacknowledged
payloads would bound the queue, but adds a message to every hop.

## A second shard on a full link

Two shards on four holders, in the simulator. A holder whose polls were queued reported that it was cut off, so others also got its shard. Their queues then differed, and the leader
dropped the holder with the longest, since its estimate for a second shard counted the link's time only once. Commits from 30 to 60 s:

| Change | Streams of 260 kB, seeds 0, 2 and 4 | 320 kB, seed 1 |
|---|---|---|
| None | 3, 4, 3 | 2 |
| Each shard costs the link's time | 9, 9, 9 | 3 |
| And a poll counts as unanswered only once the source's answer is overdue, or after 3 s in the first step | 11, 9, 8 | 9 |
| Seeds without a change of source | 11 | 9 |

Three of those twenty seeds still have two to seven changes of source in their first 30 s, and none after that. Counting a gap in the first step's heartbeats as recurring changed no seed.
Nine real workers without shards, at 8 Mbps and with streams of 1.5 s, changed no source in 13 steps, even before these changes.
