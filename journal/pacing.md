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
