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
| Copies avoid the first two replicas; an export uses only the last | An export adds 12 ms of queue on all 46 hops of every replica | See the `sources` table in [measurements-migration.md](measurements-migration.md): median stall 0.02 s against 0.12 s with a fast learner |
| A shared source sends to the first two replicas first, and to others once the stream is complete. A promoted holder joins as the last replica | Planned changes: 0.24 and 0.33 s | 0.13 to 0.57 s over 8 seeds: no better. The logs showed why, in the next row |
| A trailing replica waits three times as long before it leaves a live source. A subscriber returns to its own replica after at most 8 steps, not 64 | One slow step started 20 switches, and the shared sources then kept each other late for four steps | Measured together with the next row |
| The sender holds bulk writes while its tensors are unacknowledged | Five learners on five sources added 0.3 s to every step: each had its own minimum share | 0.16 to 0.33 s on the same 8 seeds |
| A subscriber follows a shift of replicas as soon as the view arrives. A leaver goes only once two other holders are at the head | Planned changes: 0.16 to 0.33 s over 8 seeds, nearly always in the step after a release, when both leading replicas shared a source | 0.09 to 0.26 s on the same seeds |
| The sender holds bulk writes only while it has several readers | With one reader, the saturated drains took 49 to 92 s, against 38 to 51 s before the hold existed | The saturated figures in `docs/performance.md` |

## The steps around a promotion and a release

**Problem.** Planned changes stalled for up to 0.28 s against a target of 0.25 s, and the saturated handoff for
up to 0.54 s against 0.5 s. I logged every payload, subscription and vote with its time, and read the slowest
steps. All runs below had 7 cores and disks on a tmpfs. An undisturbed step takes about 0.46 s, and one stream
0.134 s of a link, so one extra subscriber or one step record should cost 0.13 to 0.27 s.

| What the trace showed | Change | Before | After |
|---|---|---|---|
| In a saturated job a new holder runs almost a step behind. Its vote for the head came just before the next commit, the release discarded the leaver's work, and the commit waited for the new holder's whole step | A leaver that had to wait is released only within 0.1 s of a commit, or while no step runs. If the new holder gains too slowly, the throttle makes that gap | The three release steps of seed 1: 0.57, 0.39 and 0.33 s | 0.23, 0.17 and 0.07 s, with a baseline 0.08 s higher from a parallel run |
| When replica 0 left, replica 1's holder moved to replica 0, so both leading replicas changed sources | The third holder takes replica 0. A subscriber whose source left takes the successor, and not the first announcer | One source served three subscribers | Measured with the row above |
| A loaded source answered a probe after more than 0.12 s. Its subscribers moved to a leading replica, whose commit they then delayed | The timeouts are three times as long if the replacement is in a leading replica and the commit cannot gain: the subscriber trails, or the source's own vote is needed | 5, 10 and 13 switches in a saturated run | 0, 1 and 3 on the same seeds. Its stall was not measured apart |
| Five learners started within one step: 75 TLS connections, and up to 0.13 s of page faults each, on cores that the step needed | A stage with three live holders starts one learner every 0.4 s | That step: 0.10 to 0.37 s on five seeds, and 0.23 and 0.10 s on seeds 22 and 23 | At most 0.08 s on seeds 21 to 25 |

The last change matters less on separate machines, where only the handshakes touch the holders. It starts a
fifth learner about 2 s later.

| Longest stall, s, on new seeds | Before | After |
|---|---|---|
| Saturated handoff, seeds 11 to 13, alternating; the earlier version ran only the 60 s with the migrations | 0.47, 0.50, 0.33 | 0.31, 0.25, 0.32 |
| The same, seeds 14 and 15 | | 0.35, 0.20 |
| Planned changes, seeds 21 to 25 | | 0.20, 0.08, 0.23, 0.28, 0.08 |

The hypervisor took up to 49% of these cores' time for minutes. It took 38% during the step of 0.28 s, and that
seed gave 0.08 s when repeated without steal time. In the saturated run of seed 11 it raised the baseline to
0.64 s, which flatters that stall. Two diagnostic runs of the planned changes stalled for 0.55 and 0.92 s with
every replica slow; steal time was recorded only for the first, at about 40%.

Still open:

- With copies on three stages, an ordinary saturated step is 0.1 to 0.3 s longer. That is now the longest stall.
- A release removes sources that have a learner's pinned version. The learner waits 1 s for its reads to time
  out, and then copies up to 1.8 times the state, or shares the one remaining leaver with other learners. Two
  drains of a whole stage took 45 s for that reason, with 80 s of notice.

## Wrong guesses

- That promotion was the expensive event. A promotion adds about 0.15 s to a step, including the copies that
  are running. The release that followed it was the cause.
- That holding bulk writes had slowed the 1.5 GB copy from 15.6 to 21 s. Without the hold it took 21.6 s. The
  learner's three threads that fault in memory were sharing about 260 MB/s of page faults.
- That a delay-based window alone makes a copy invisible. It bounds the queue, but a FIFO link still divides
  its rate by the bytes in that queue. Only the sender knows that a burst has started.
- That more microbatches are free when links are the limit. Each one reads all weights, and 120 holders on one
  host share one memory bus.
