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
