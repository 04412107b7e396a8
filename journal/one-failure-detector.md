# One failure detector, and releases that cost nothing

## Problem

Each subscriber probed a late source and switched after 0.16 s. A replica with four dead holders found them one after
another, so 40 crashes stalled for up to 1.15 s. Every holder also sent 20 announcements a step for that purpose. A drain
with holders to spare was released at once, in the middle of a step.

## What was tried

`python -m benchmarks.simulated_stalls`: 240 servers, a step of 1.05 s, a fault at a random moment of a step. Median and
longest stall of eight seeds, in seconds.

| Design | 50 of 240 crash | 1 of 5 holders | 1 of 3 holders | 30 leading holders leave |
|---|---|---|---|---|
| `88917a0` | 1.04, 1.69 | 0.29, 0.72 | 0.28, 0.38 | 0.32, 1.25 |
| The leader marks silent holders after 0.25 s, subscribers follow every view, and leavers retire between steps | 0.33, 0.64 | 0.01, 0.01 | 0.23, 0.29 | 0.10, 0.10 |
| The same, and poll as soon as the step is committed | 0.33, 0.64 | 0.01, 0.01 | 0.23, 0.29 | 0.10, 0.10 |
| The same, and keep the routes of a running step while two replicas are intact | 0.35, 0.64 | 0.01, 0.01 | 0.23, 0.54 | 0.10, 0.10 |
| The second row, and defer trailing subscribers until the source has voted (chosen) | 0.23, 0.38 | 0.01, 0.01 | 0.16, 0.19 | 0.01, 0.03 |

The two middle ideas gained nothing and were removed. Keepalives between neighbors would also detect in parallel, but
were not built: without a common order, several orphans pick the same source.

## Wrong guesses

- That a stream which has started should keep its source. After a shift of replicas, a leading holder then waited for
  the total from a deferred one, whose source waited for the leading holder, until the step was overdue.
- That a source may serve deferred subscribers once its streams are complete. Its vote then queued behind them.
- The first comparisons were useless: the simulated producer draws row counts, which moved a step by 0.35 s.

## A slow holder of two

It gets the remedy of a stuck stage: a further holder, and then the worst is retired. The trigger is the time between a
stage's first and second vote. That time is the same in every stage of the slow holder's replica, so with a slow link the
leader reinforced the wrong stages in turn for 80 s. Each payload now carries how far into its step the sender was, and
the stage whose holders differ most in compute plus transfer time is chosen.

That trigger fed itself in `saturated_handoff`. A holder that also serves a learner is half as fast, so its stage got a
further holder, which slowed the next stage. Goodput fell from 0.92 to 0.72 in four of five seeds. The first guess was the
throttle. While any stage has a learner, a leaver or an extra holder, the wait must now be two thirds of a step, not a third.

| `saturated_handoff`, seeds 51 to 55 on 8 cores | Longest stall, s | Goodput | Longest drain, s |
|---|---|---|---|
| `88917a0` | 0.30 to 0.35 | 0.91 to 0.96 | 30 to 36 |
| One threshold | 0.37 to 0.58 | 0.71 to 0.92 | 24 to 58 |
| Two thresholds, and delays of up to 0.32 s (chosen) | 0.40 to 0.56 | 0.87 to 0.92 | 25 to 32 |
| The same, up to 0.22 s | 0.38 to 0.56 | 0.71 to 0.96 | 26 to 91 |
| The same, up to 0.16 s | 0.44 to 0.55 | 0.71 to 0.81 | 50 to 91 |
| The same, without delays | 0.33 to 0.62 | 0.69 to 0.85 | 71 to 91 |
| The chosen row, and a replaced leaver is last in the replica order | 0.76 to 1.21 | 0.87 to 0.92 | 22 to 24 |

A new holder trails the head, and reaches it only in a gap between steps. Shorter delays leave the leaver until its deadline.

## Broken links between workers

The leader cannot see them, and a subscriber found one only when the step was overdue. Now a holder probes a source that has
sent nothing for 0.075 s while a payload is awaited (0.19 s outside the leading replicas). If the next probe finds the answer
overdue, it asks the other sources, and takes the first that has the payload. Polling every 0.25 s was not built, since
detection takes two intervals.

Simulator, 3 stages of 3 holders, one shard, links cut in two replicas, worst of 10 seeds:

| Step time, s | Stall before, s | With probes, s | Requests per holder and step before | With probes |
|---|---|---|---|---|
| 0.14 | 0.72 | 0.13 | 0.2 | 0.2 |
| 0.95 | 1.17 | 0.07 | 1 | 11 |

An answer can be queued behind payloads, so the timeout is twice the longest recent answer time, and each payload restarts it.
That estimate decays with each step, because the queue recurs with each step. One of the 20 runs had one switch without a fault.
The CPU cost of the probes on real machines was not measured. [Handoffs caused false switches](release-comparison.md).

Wrong guess: a stall of 0.47 s was blamed on payloads that inflated the timeout. Most of it was drawn row counts again.

## A replacement that cannot reach its neighbors

A learner needs only its own stage, so one that was cut off from an adjacent stage was promoted, and its predecessor released.
Every member now polls the adjacent holders, and reports whether one of each stage answers. This needs no tensors. Without that
report a learner is promoted only in a stage that is short of holders, where it still keeps the state, and a holder does not
count toward another's retirement. After 3 s such a learner is stalled, so the stage gets another.

## Two faults at once

Seeds of `two_faults` found three ways to wait forever, all in fleets without a spare or with a useless learner.

- Only the stage that got an extra holder last may take a server from another. A stage whose extra holder had been taken never
  became last again. Now the stage that needed one most recently is last.
- A tie that a quarantine had resolved still counted on every tick, so a server moved back and forth. A tie counts once a generation.
- A stuck stage that had a learner got no other, even if that learner was stalled.

With the limit at 30 s for three commits, seeds 35 and 178 of 200 fail. Both have two holders a stage and run two 12.5 s copies in
series, with one commit between them. In 35 a faulty processor shows only after the first copy. In 178 a holder is cut off after it
has voted, so its stage is not stuck yet. Replacing a holder as soon as it reports unreachable neighbors should overlap those two
copies, but is not built.

Still open: without spares and with very unequal links, two stages can keep taking a server from each other as the remedy for a
slow holder. Commits continue, and the backoff grows.
