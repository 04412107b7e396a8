# Which holder a tensor comes from

## Problem

A crash must not wait for a failure detector, so a subscriber switches source when another holder announces a
tensor that it lacks. But a switch doubles the load on the new source, whose subscribers then become late too.
On 1 Gbps links one extra subscriber costs its neighbor 128 ms per direction, half of the planned-stall target.

## What was tried, in order

Stalls are the longest of one run unless a range is given. The hosts were shared, and undisturbed steps
varied by 0.1 to 0.3 s, so only the larger differences mean anything.

| Change | Evidence before | After |
|---|---|---|
| Probe a late source. Replace a silent one after 0.16 s, and one that answers after 0.45 s | Reasoning only: with one timeout, a crash at stage 3 makes every later holder of that replica switch | The baseline |
| 8 microbatches instead of 16 in scaled fleets; no full `advance()` for a payload or an announcement; idle announcements every 10 s instead of 1 s | Evening reclaim: 0.138 CPU s per holder and step, and a backlog at load 100. The network thread cost as much as the compute thread | 0.099 CPU s, and no backlog at load 35. The three were not measured apart |
| Copies avoid the first two replicas; an export uses only the last | An export adds 12 ms of queue on all 46 hops of every replica | See the `sources` table in `docs/performance-migration.md`: median stall 0.02 s against 0.12 s with a fast learner |
| A shared source sends to the first two replicas first, and to others once the stream is complete. A promoted holder joins as the last replica | Planned changes: 0.24 and 0.33 s | 0.13 to 0.57 s over 8 seeds: no better. The logs showed why, in the next row |
| A trailing replica waits three times as long before it leaves a live source. A subscriber returns to its own replica after at most 8 steps, not 64 | One slow step started 20 switches, and the shared sources then kept each other late for four steps | Measured together with the next row |
| The sender holds bulk writes while its tensors are unacknowledged | Five learners on five sources added 0.3 s to every step: each had its own minimum share | 0.16 to 0.33 s on the same 8 seeds |
| A subscriber follows a shift of replicas as soon as the view arrives. A leaver goes only once two other holders are at the head | Planned changes: 0.16 to 0.33 s over 8 seeds, nearly always in the step after a release, when both leading replicas shared a source | 0.09 to 0.26 s on the same seeds |
| The sender holds bulk writes only while it has several readers | With one reader, the saturated drains took 49 to 92 s, against 38 to 51 s before the hold existed | The saturated figures in `docs/performance.md` |

## Wrong guesses

- That holding bulk writes had slowed the 1.5 GB copy from 15.6 to 21 s. Without the hold it took 21.6 s. The
  learner's three threads that fault in memory were sharing about 260 MB/s of page faults.
- That a delay-based window alone makes a copy invisible. It bounds the queue, but a FIFO link still divides
  its rate by the bytes in that queue. Only the sender knows that a burst has started.
- That more microbatches are free when links are the limit. Each one reads all weights, and 120 holders on one
  host share one memory bus.
