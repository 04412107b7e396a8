# The odd holder, and what else uneven servers cost

## Problem

Shards went to fixed pairs of holders, so a stage's ninth holder added nothing, and one crash in a fleet without spares cost all stages a fifth shard.
Saturated on 240 machines, executors also waited for 28% of the time, and one slow server shrank its shard in all 24 stages.

## Options, in a model

24 stages get random servers with the speeds of real traces. A rule sees two steps, and is scored on the next two, or on the third for family 25. Each figure is the slowest holder's
work in median microbatches of 128, as predicted and as it then was, in the mean of five fleets. *Packing* gives each shard, from the largest, to the two holders of each stage that end it first, and searches for the sizes.

| Rule | Zen 5, 10 holders | Zen 5, 9 holders | Family 25, 10 holders | Family 25, 9 holders |
|---|---|---|---|---|
| Pairs | 34.9, 49.6 | 40.9, 60.2 | 42.0, 85.0 | 51.3, 84.3 |
| Packing with one further shard | 34.3, 50.4 | 40.6, 59.7 | 40.5, 83.0 | 47.9, 76.9 |
| Packing with two | 34.0, 52.4 | 38.7, 57.0 | 39.2, 83.4 | 46.2, 76.9 |
| Pairs, with the same mix of speeds in all stages | 32.2, 41.7 | 36.8, 50.2 | 36.4, 89.8 | 39.3, 95.7 |
| Limit for that placement: each holder's work follows its predicted speed | 32.1, 51.3 | 35.2, 54.8 | 35.9, 80.4 | 42.0, 77.4 |

The second figures depend on a few outliers, so their small differences mean nothing. Three findings hold:

- **No layout removes the gap between the two figures.** It is the change of speed from step to step. On Zen 5, a server's time has a deviation of 15%, and correlates by 0.85 with its next step and by 0.5 to 0.7 with that of minutes later.
- **Packing gains only for an odd count,** and then its best layouts end in three half-size shards. A small shard between the odd holder and another only displaces that one's work.
- **Moving servers gains 8% in the prediction, but 1.4% in the simulator,** which had the Zen 5 speeds, 24 stages and 16,384 tokens in 64 microbatches: 3.47 s against 3.52 s, in one run each, with a strict ranking in the first. There, as on the real machines, the period is half of the latency,
  and the slowest holder is busy for less. I had expected the slow server to set the period. Each exchange costs two copies, so it is not built. A strict ranking alone gave 3.54 s.

## Decisions

**The last three holders of an odd count form a ring,** with `update_delay = 1`: each two of them compute one of three shards. The layout is stored as before. The number of holders for which it
was chosen is only advice and stays in the leader's memory, so after an election up to three steps have no ring and are slower.

| One run each in the simulator, four stages, 8,192 tokens | Pairs | Ring | Gradient MB a holder and step |
|---|---|---|---|
| 9 equal holders: period | 1.69 s | 1.58 s | 32.6, then 38.4 |
| 5 equal holders | 3.00 s | 2.57 s | 21.1, then 36.8 |
| 5 holders at 200 Mbps, three stages: period, and the longest step | 3.50 s, 4.5 s | 3.47 s, 6.0 s | 22.6, then 24.0 |

On slow links the ring is tried and given up, which costs the longer step. On 36 real machines in four stages, with 16,384 tokens and alternating runs, `0d8f9f1f` made 7,702 and 7,807 tokens a second,
and `f539e1ba` 8,429 and 8,280. The second also has the changes for latency, so the ring's own share of those 8% is not known.

**A holder gets at least a quarter of the usual work, or none,** unless only two shards are left. A very slow holder that only checks a shard is often a step behind. When a layout gave it one microbatch, that step took 4 to 4.6 s instead of 2.
In `benchmarks.reclaim_and_return` with three stages and lasting speeds, the longest stalls of the reclaim and the return fell from 2.53 and 3.12 s to 1.62 and 0.74 s on seed 0. Seed 2 did not change. Estimating such a holder's unmeasured weight gradients changed nothing.

**Two of three holders can compute everything.** That rule left a stage of three no new layout, so it kept its ring of equal shards however slow the third became.
With `update_delay = 1`, two holders with both shards are now a candidate, and the third only checks. These are the periods with 4,096 tokens in two simulated stages of three holders, one run each. Two holders alone take 3.16 s.

| The third holder's slowdown | 1 | 2 | 3 | 4.5 | 6 | 7 | 15 |
|---|---|---|---|---|---|---|---|
| Only the ring | 2.31 s | 2.86 s | 3.00 s | 5.45 s | 13.3 s | 5.22 s | 3.75 s |
| Also two holders | 2.31 s | 2.86 s | 3.00 s | 3.16 s | 3.16 s | 3.64 s | 3.43 s |

**The smallest layout leaves out a slow holder, as equal shards do.** At 7, both runs above had one step of 19 s, about 75 s after the slowdown. I first suspected the ring's listed steps, but those come at once, and take 12 to 16 s.
The holder had been avoided for 60 s after an overdue step. For the other two, `choose_layout` returned its default of two equal shards for four holders. When the avoidance ended, the slow holder filled a free slot of that layout, as a shard's only source.
Without `update_delay`, three holders always have that default, so a slow one always set the period. A stage with fewer holders than the smallest layout now applies `find_slow_holders`.
The other option, to choose the layout of two holders when only two are timely, was not run: it leaves jobs without the delay as they were.

| Two stages of three holders, 4,096 tokens, one run each | Before | After |
|---|---|---|
| The delay, slowdowns of 7, 8 and 10: the longest step after the first three | 20.2, 19.8, 20.0 s | 3.5, 3.4, 3.4 s |
| No delay, a slowdown of 3: the period | 5.0 s | 3.2 s |

## The targets, in the simulator

`"auto"`, the delay and a backlog, one run each. The first row has 24 stages and 40 microbatches, and the others three stages of equal servers.

| Case | Measured | Target |
|---|---|---|
| Recorded speeds of family 25: the slowest holder's mean time over nine steps, in medians of a quarter batch | 1.39, and 1.73 for each step's own slowest | 1.3 |
| Settled period with one server at a third of the CPU; a tenth of the link; 45 ms further away | 1.65; 1.63; 1.52 s | 1.05 times the 1.65 s with it switched off |
| The steps before those settle | Up to 4.2; 5.5; 1.5 s | |
| The stall of a crash or a freeze without a third source | 1.13 s | 0.5 s and a shard's 1.1 s |
| The stall of a freeze with four shards on ten holders, which may not have hit a leading one | None | 0.5 s |
| Half of the servers, in two stages, as a share of the proportional rate; after their return | 1.09; 1.00 | 0.9 |

## A distant zone

One zone of five gets round trips of 100 ms, with `"auto"`, the delay, 8,192 tokens in 40 microbatches and ten equal holders a stage. Each figure is one run in the simulator.

| Case | Distant | Switched off | The distant holders then |
|---|---|---|---|
| Period with a backlog, 3 stages | 1.52 s | 1.65 s | |
| 6 stages | 1.52 s | 1.64 s | Share a fifth shard of 4 microbatches |
| 12 stages | 1.74 s | 1.72 s | |
| 24 stages | 2.35 s | Not run; 2.2 s before the fault | Only check |
| Latency with a batch every 4 s, 6 stages | 2.96 s | 2.27 s | Share that fifth shard |
| The same, if `_Cost.step_count` is 1 | 2.30 s | | Only check |

A ratio of 1.32 had been reported for the period, without its command. No run with a backlog shows it, but the latency's ratio is 1.30. With the delay, the layout minimizes the period, which only needs half of a shard's
way through the pipeline to fit. The distant pair's shard crosses a link of 190 ms round trip at each boundary, and the commit waits for it. So it gains 7% of the period for 30% of the latency, also when no step overlaps another.
The last row shows that choosing for the latency removes the miss. Doing so only while the job is idle is not built: each burst would start with three steps of the slower layout, and that cost is not measured.

## What stands in the way

- A layout is chosen three steps ahead, and in those recordings a server's speed changes by more than any rule above gains. Absorbing that needs a second uncommitted step.
- 200 servers leave 16 of 24 stages with eight holders, so the others' ninth still adds nothing. Equal servers are then 25% slower than 240, where 20% would be proportional. Only stages that share a server could close that.
- The pipeline's fill grows with the size of a microbatch, and bounds the period at 24 stages. With 256 tokens in each, a forward pass of 37 ms crossed a real stage in about 92 ms.
