# Pacing a copy, and choosing its sources

The tables and commands are in [measurements-migration.md](measurements-migration.md). Figures are medians of three runs on the dense
model at scale 1:100, on a heavily loaded host, before `transport/bulk_gate.py` existed.

## Problem

A copy shares the sources' links with activations, and no worker knows the link rate.

| Seconds to promotion, goodput, longest stall | Unpaced | Fixed 0.5 Gbps | Delay-based (chosen) |
|---|---|---|---|
| 1 Gbps, paced | 17.3, 100%, 0.22 | 32.2, 100%, 0.23 | 16.1, 100%, 0.24 |
| 1 Gbps, saturated | 45.1, 63%, 0.57 | 64.8, 49%, 1.03 | 38.5, 75%, 0.38 |
| 10 Gbps, paced | 1.5, 100%, 0.04 | 32.0, 100%, 0.09 | 1.5, 100%, 0.02 |
| 10 Gbps, saturated | 2.9, 85%, 0.17 | 76.3, 21%, 2.02 | 3.2, 77%, 0.13 |

The fixed rate is the form that starves the pipeline. It is below a saturated job's record rate, so the
leader has to throttle training until the learner catches up. On an idle link the window copies in 13.0 s,
against a wire time of 12.6 s.

**Wrong guess.** I expected unpaced transfer to starve the pipeline. With BBR and a 50 ms queue it costs 12
points of goodput when saturated, and little when paced. With Reno and a 500 ms queue it added 0.20 s to the
median step, against 0.13 s for the window. The testbed probably flatters it: a source's shaper is on the
source's own host, where the kernel limits each socket's queued bytes. A queue in a distant switch was not tested.

## The target delay

| Fixed target at 1 Gbps | 3 ms | 12 ms | 35 ms | 70 ms | 12 ms, then 35 ms (chosen) |
|---|---|---|---|---|---|
| Paced: seconds to promotion | 17.7 | 17.0 | 15.7 | 15.6 | 16.1 |
| Paced: median stall, s | 0.07 | 0.07 | 0.11 | 0.13 | 0.10 |
| Saturated: seconds to promotion | 67.6 | 67.2 | 30.5 | 36.4 | 38.5 |
| Saturated: goodput | 53% | 59% | 69% | 70% | 75% |

The product first had 12 ms, except when commits waited for the copy. In a saturated pipeline that was worse
for training as well: the sources' links nearly always have a queue of activations, so the window shrank, the
learner gained too slowly, and the leader delayed steps by up to 0.32 s for a minute. Yielding helps only if
the link is idle later.

The learner now compares the step records that the job has produced since its download began with the bytes
that it has received. Above 35% it uses 35 ms. A paced job is near 15%, and a saturated one near 65%. The
chosen form in a paced job is the 12 ms code path, so those two columns show the noise.

One-way delay would hide the queue on a source's inbound link, to which the copy adds nothing. It needs a
timestamp in each response, and was not built.

With two holders, the longest stall of a paced run was about 0.22 s with every form. In the runs that I
inspected it was the first step after the promotion, and not a step during the copy.

## A delay that is no queue

A drain of all four holders of a stage, with 45 s of notice, lost the stage when the round trip rose from 10 to 70 ms. The
base was the minimum of the last 30 to 60 s, so the window took the rise for a queue and kept a tenth of its rate. The leader then
delayed steps, which freed nothing. Batches over 256 KiB used the same window.

The figures are from `tests/transfer/link_model.py`, a first-in first-out link of 1 Gbps, over 20 s. They give a copy's share of the link, at the lowest priority
except in the last column. Training sends for 0.65 s and computes for 0.35 s, and keeps 50 ms in flight.

| | Base of 30 to 60 s | Base of 1 to 2 s | Trials | Expiry with a drain (chosen) | The same, critical |
|---|---|---|---|---|---|
| 10 ms | 99% | 100% | 97% | 98% | 98% |
| 200 ms from the start | 0% | 0% | 96% | 93% | 93% |
| 10, then 25 ms | 10% | 100% | 96% | 94% | 96% |
| 10, then 70 ms | 10% | 81% | 87% | 80% | 94% |
| 10, then 300 ms | 8% | 16% | 74% | 64% | 64% |
| 10 and 70 ms, for 2 s each | 54% | 58% | 89% | 55% | 96% |
| A rise of 8 ms every second | 2% | 10% | 73% | 7% | 92% |
| Jitter of up to 60 ms | 7% | 10% | 74% | 74% | 94% |
| Beside training: share, step time | 40%, 1.14 s | 41%, 1.15 s | 72%, 2.42 s | 39%, 1.14 s | 77%, 2.86 s |
| Beside training that never pauses | 10%, 1.11 s | 57%, 2.39 s | 26%, 1.35 s | 21%, 1.28 s | 71%, 3.44 s |
| The queue of four copies after 100 s | 40 ms | 468 ms | 1,055 ms | 7 ms | 134 ms |

- **A short lifetime alone** takes the window's own queue for the base, again and again.
- **Trials** were my first design: when a delay outlasts the reduction, request 75% of the highest known rate for five rounds, and accept the
  delay as the base if it does not rise. It needs the link's rate, which a copy that never had the link alone does not know. So trials passed beside
  training and beside other copies.
- **Expiry with a drain** is BBR's method. A base that no response has confirmed for 1 s expires. The window halves what the route holds for two rounds, and takes the lowest
  delay since the last confirmation. Training's pauses confirm the base, and one copy's drain confirms that of the others.
- **Jitter** raises the target to twice the median change between rounds. Without that the share was 9%. With four times the change, the window's own oscillation
  raised its target, and the step beside training took 1.83 s instead of 1.34 s at the middle priority.
- **Long routes** had a second cause: the window grew by 3% a round at 200 ms. It now grows by half while it sees no queue; without that the share was 41%. On a link
  of 15 kB/s that growth timed out another learner's first request, so above a base of 0.33 s it starts only once two requests in flight cause no queue.
- **Satellite routes.** At first that growth ended at 0.33 s, and a window always had three requests, whose own wire time looked like a queue. Over 30 s, a critical copy at
  600 ms got 7% of a 10 Mbit/s link. The growth alone gives 25%, and with requests of at most 50 ms of wire time it is 65%. After a rise to 600 ms it is 61% instead of 18%.
  Requests of 20 ms gave 70%, but a simulated stage with a slow link then took over 120 s to regain its holders, against 71 s before and 76 s now.
  The cost: at 400 ms, a background copy beside training takes 40% of the link instead of 13%, and the step 3.0 s instead of 2.5 s.

No measurement of delay separates every case, as the steady rise shows. So the deadline decides: a view has the time left, and a learner whose estimate
is within a factor of 1.5 of it, less 5 s, uses a target of 100 ms. So do batches, and copies for which commits wait.

On real processes, one run each, the drain above now ends after 22 s. After a rise from 10 to 40 ms, a batch of 1.2 MB commits in 0.61 s instead of 1.5 s.

**Cost.** Copies of equal priority do not share a link evenly: in the model the first can keep nearly all of it. Before, the last did.

## Sources

| Seconds to promotion | One source | All holders | All but two pipeline replicas (chosen) |
|---|---|---|---|
| 2 holders, learner at 1 Gbps | 17.7 | 16.1 | The same as all |
| 2 holders, learner at 10 Gbps | 17.6 | 9.1 | The same as all |
| 5 holders, learner at 1 Gbps | 21.1 | 17.0 | 18.0 |
| 5 holders, learner at 10 Gbps | 19.8 | 5.1 | 11.5 |

A second source fills the time in which the first sends activations. Reading from all five is twice as fast
for a fast learner, but added 0.12 s to the median step instead of 0.02 s, because commits then have no two
undisturbed replicas. The stall matters more.

## Measurement

A 1,000-server test on the same host overlapped a quarter of the runs, at load averages up to 220. I repeated
24 of those and kept the repeats, whatever their result. Running 22 at once raised the load to 140 by itself,
so this gained little. The replaced runs had no violation.
