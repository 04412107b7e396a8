# Overlapped steps

## Problem

On 240 machines at 8,192 tokens, a step took 2.45 s, and the executors were busy for 48% of it. They waited for activations, for their
gradients, and for the total that crosses all stages twice. With `update_delay = 1`, the passes of step n + 2 need only version n, so that time can go to a second step.

Unless a figure says otherwise, it is from the simulator with the median server's call times. Time is virtual there, so a seed always gives the same figure, and equal servers give it for every seed.

## The executor's interface

| Option | Result |
|---|---|
| The worker drives two executors, and passes the parent image from one to the other | Not built. Exits, loads and revisions would have a state for each, and it stops at two open shards |
| One executor, and each call names its step and shard (chosen) | The worker has one more `StepRun`. Every failure keeps its one remedy, a load. Any number of shards can be open |

A shard's stream has one subscription for each parity of the step, since the two steps can have different sources and progress independently.
The two share what they observe of links. The main stream needs only one, since totals are in step order.

## The order of calls

Period of 24 equal stages, with 2,048 tokens and 32 microbatches a shard, 10 ms round trips and a backlog. An executor is busy for 1.79 s of a step.

    python -m benchmarks.slow_servers --speeds equal --tokens 4096 --microbatches 64 --shards 2 --holders 4 --job update_delay=1

| Order | Period, s |
|---|---|
| No delay, or the delay with one step at a time | 2.80 |
| The next step starts after the holder's backward passes | 2.30 |
| It starts at once, and the older step has priority | 2.11 |
| Forward passes of either step first, then the older step; three calls queued | 2.01 |
| The same, with two queued | 1.91 |
| The same, with one queued, except forward passes | **1.79** |

The first guess was "oldest first". But only two steps are in flight, so the period is at least half of a step's latency, and a forward pass that waits
behind the older step's pieces waits again in each of 24 stages. A model without transfers also tried all passes first (6% slower than forward passes first),
backward passes first (6%), and earliest deadline by the remaining path (14 to 15%). With "oldest first", a start after the backward passes gained nothing.

One queued call leaves the executor idle while the event loop sends the next. On 40 real machines that was 7 to 8% of the time. With 1 ms for it in the simulator:

| Tokens and microbatches of a shard | One call, s | Two calls, s |
|---|---|---|
| 1,024 and 32 | 1.29 | 1.28 |
| 2,048 and 32 | 1.89 | 1.90 |
| 2,048 and 64 | 2.12 | 1.99 |
| 4,096 and 32 | 3.11 | 3.22 |

So a holder queues two if it is busy for over 70% of the period. That wins with the reference job's short calls, and loses 4% with calls of 28 ms. Without
that millisecond it loses 7%, so the command above now prints 1.91. An executor that picks the most urgent of its queued calls would get both, at most 6%. It is not built:
replies out of order would keep the watchdog from telling which step hangs. [Preemption](step-latency.md) later got both with replies in order, and replaced this rule.

On 240 uneven servers (`--speeds fitted --tokens 8192 --microbatches 128 --steps 8`, four equal shards), the slowest stage limits the gain. Three seeds gave
3.52, 3.10 and 3.49 s without the delay, and 3.20, 2.52 and 3.11 s with it. Holders then replaced gradient sources 14 to 31 times a step, instead of 2 to 5.

**Costs.** A step's latency is up to two periods. Each open shard holds its activations, 315 MB for 2,048 tokens, so a holder has twice as many, and one that computes all four shards up to 2.5 GB.

## Several shards on one holder

Without a delay, passes may write buffers, so shards run in series, each with a round trip. With it, they run concurrently: four shards on two holders of four stages take
0.61 s a step instead of 0.95 s, even without overlap (`test_shards_of_one_holder_share_a_round_trip`). Such a holder gives the next step's forward passes no priority, since a commit waits for it.

## Stalls

The longest period less the usual one, on four equal stages, at 8,192 tokens in four shards, with a backlog:

| Event | Stall, s |
|---|---|
| A crash or a freeze of one of ten holders, in four seeds. Half of the shards have a third source, and a shard takes 1.5 s | 0, 0.08, 0.97 and 1.39 |
| A sixth of the servers leave with notice | 0.05 to 0.07 |

On 40 real machines with 16,384 tokens and no idle holder, a crash stalled for 3.0 s. One holder stood in for all three listed steps, after discarding its own two.
Now each step gets another substitute. With eight holders, that lowered the mean of the six periods after a crash from 2.56 to 2.32 s in six of eight seeds; one was equal, and one rose from 2.24 to 2.36 s.
After that change, on 240 machines at 8,192 tokens every 2 s, the longest stall of three crashes was 0.99 s, beside 1.09 s undisturbed.
An earlier stall of 6.2 s during seven copies is unexplained. A holder that resumes an applied step still discards its later steps, since the executor keeps the passes' weights of only two.

## A lone survivor

Seconds from the crash of nine of a stage's ten holders to the next commit, at 8,192 tokens and 1.5 GB, with three stages (`python -m benchmarks.lone_survivor --stages 3`):

| The survivor's slowdown | Steps that it lacks | No delay, before | No delay, now | Delay, before | Delay, now |
|---|---|---|---|---|---|
| 1 | 1 | 21.5 | 21.0 | 29.4 | 21.3 |
| 2 | 1 | 21.6 | 21.5 | 22.9 | 21.2 |
| 1 | 2 | 31.9 | 28.7 | 28.7 | 22.7 |
| 2 | 2 | 45.3 | 41.1 | 47.6 | 34.2 |

Most of the gain is from [starting the copy at once](bugs/copy-waits-for-lagging-survivor.md). Not waiting for absent holders' sums, and polling at once for a committed shard's streams, added at most 0.3 s with the delay.

The last row missed P4's 30 s, until [two learners copied together](lone-survivor.md). The survivor needs 12 s for each of three steps. The first learner has the state after 15 s, and could take over only the second. A commit needs two
computations of the third, and a second copy over the survivor's link ends at 29 s. A holder lacks two steps only if their sums did not reach it, since applying them takes a tenth of a period.

## Disk writes

A holder writes each step's sums, 23 MB, which is 1.0 TB a day, and a checkpoint of 1.16 GB whenever a restart would replay too much. The schedule reserved one step's latency for each shard,
and for 16 shards with `"auto"`. Overlap doubles the latency, so the interval fell to its minimum of 3 s of replay, and real workers wrote 3.5 TB a day.

Concurrent shards share a round trip, so the schedule now reserves one latency, and the holder's measured time for each further shard of the current layout.
With a latency of 3 s and shards of 1.03 s, that leaves 9.5 s of replay.

| Replay of one step | Steps between checkpoints | TB a day, computed |
|---|---|---|
| 0.18 s, as on the fleet's median server | 53 | 1.9 |
| 0.098 s, measured on four cores of the development host | 97 | 1.5 |

The median of 240 real workers then wrote 2.1 TB a day, in a run with a reclaim, its copies and an export.
1.6 TB needs a replay of 0.11 s. The prediction is a quarter of it (0.073 s without). A replay could omit that, or apply several steps to each tile while it is in the cache, but would have no digest of the steps between. Neither is built.
