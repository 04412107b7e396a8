# Placement and membership changes

The rules that choose servers are now in [the reconciler](reconciler.md). The timings below are those of its predecessor.

## Problem

A copy costs 12.6 s of a 1 Gbps link, and a catch-up after a 12 s link drop costs an eighth of that.
Replacing too early wastes copies, and replacing too late leaves a stage one fault from stopping. The leader
must decide this for 1,000 servers on under half a core.

## One pass over a working copy

Incremental updates would touch only the changed stage, but each rule reads neighbors, spares and the
retention floor, and a missed trigger would leave a stage short for good. Instead a pass builds a roster
from the stored membership, applies every rule, and stores the result. It runs four times a second, and on
request at most every 0.1 ms per worker. Heartbeats and votes take constant time.

`python benchmarks/placement.py`, 1,000 servers and 96 stages, seven runs on a loaded host:

| Case | Assignments | 125 zones | 1 zone |
|---|---|---|---|
| Start | 480 | 1.9 to 2.3 ms | 16 to 28 ms |
| 160 holders reclaimed | 160 | 1.3 to 1.5 ms | 7.6 to 8.2 ms |

One zone is the slow case: the search for a spare in an unused zone never ends early.

CPU time of the leader's protocol code in the simulator at that size, in cores, without encoding and TLS:

| | Steady, 2 s steps | 160 drain requests in 10 s |
|---|---|---|
| Each request runs a pass at once, and the planner again for its forecast | 0.08 | 0.36 |
| Requests share passes, and forecasts are cached until the next pass | 0.10 | 0.23 |

The steady figures differ only by the host's load.

## How long a stage waits for an offline member

| Live holders that stay | Wait | Reason |
|---|---|---|
| Fewer than two | None | Commits have stopped |
| Two, one member absent | 25 s | With three holders per stage, every link drop and restart looks like this |
| Two, several absent | 3 s | A correlated failure |
| Three or more | 60 s, or 25 s after SIGTERM | The stage survives another loss |

A leaver could be released as soon as two others have the head. When a whole stage is reclaimed, that leaves
two holders for the length of a copy, and one link drop then stalls training for 12 s. With a target of four
or more, a leaver therefore stays as the third holder while a replacement is copying, until 5 s before its deadline.

## A deadlock in the promotion rules

A dead holder is demoted only if its stage has another live holder. After a failover its durable version is
assumed to be the retention floor, so it blocks the promotion of a neighbor with a newer checkpoint. Two
adjacent stages, each with one dead holder and one restarted copy, would block each other for good. A live
learner that is verified at the head now also allows the demotion.

## A release that lost a stage

One simulator seed in about 3,000 ended halted for good. Each stage had kept one holder. That of stage 1 was
four steps behind and had restarted, which made it a learner, so the promotion rules no longer protected it.
Stage 2 promoted two fresh copies and released its survivor, the only server that could recompute the
gradients of those four steps.

Blocking the promotions instead would deadlock two adjacent stages that both restart. Now no member leaves a
stage while an adjacent stage has no live holder, or has a holder that restarted after the last commit and
has not reached the head.

## Throttling

The leader compares each learner's remaining bytes, extrapolated from their trend over 4 s, with the drain's
deadline. While they would miss it, the delay before each step grows by 40 ms a second, to 0.32 s. It grows
further, to 2 s, only if the deadline is near and the measured receive rate could still meet it.

In one run of a saturated pipeline with six stages, two holders each and three leavers with 110 s of notice,
the migrations took 18, 34 and 51 s. The delay was 40 ms for one second and 0 otherwise. Goodput was 96% and
the longest stall 0.33 s. A fixed delay during every migration would have cost goodput for nothing.

The first version throttled only for drains. A saturated job would then never replace a crashed holder, so
a stage with two holders gets the same help, up to 0.32 s.

This alone lost stages on short notice. See `drain-deadlines.md`.

## Start-up

A server that joins after step 1 needs a copy. Step 1 waits until every stage has its holders, or until no
server has registered for 2 s and the learners are promoted. Nine servers that start 0.8 s apart need no copy.
