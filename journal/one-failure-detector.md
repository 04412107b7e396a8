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
