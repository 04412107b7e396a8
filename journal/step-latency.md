# The latency of overlapped steps

## Problem

With `update_delay = 1`, the first stage starts step n + 2 when it has applied step n. So the period is at least half of that cycle, however idle
the executors are. On 240 machines, 16,384 tokens that were computed once took 4 s, and fell behind a feed of one batch every 2 s.
The saturated run with 32,768 tokens had the same bound: 8.7 s, and a period of 4.34 s.

## Where the time went

One step of the 16,384 tokens, from the medians of each stage's holders in the traces of `6d4ce6ca`. A shard had 15 microbatches of 128 tokens.

| Part of the cycle | Measured, s | With median servers and no waiting, s | The difference |
|---|---|---|---|
| The first microbatch reaches the last stage | 0.87 | 0.60 | Transfers of 13 ms instead of 7.7, and queued calls of the older step |
| The other forward passes | 0.41 | 0.24 | The slowest of 24 holders |
| The first gradient reaches the first stage | 0.64 | 0.60 | |
| The other backward passes | 0.80 | 0.26 | The next step's forward passes (0.26 s), and the slowest holder |
| The first stage's pieces | 0.38 | 0.34 | |
| The slowest holder's pieces, the sums and their loads | 0.33 | 0.09 | 2.4 ms of idle time after each call. A sum takes 54 ms to seven peers |
| The partial totals reach the first stage | 0.14 | 0 | Each stage first loaded its sums, which includes most of the update |

**Wrong guess:** the total's way back through 23 stages matters, since executors wait 7% of the time for it. It takes 7 ms a stage, and the next forward pass 36, so it delays the commit and not the next step.

## Method

`benchmarks.step_latency` runs the simulator with those machines' call times and speeds, and with 2 ms from the end of a call to the worker's reaction.
A stage has four holders, each with a shard as large as on 240 machines, because 240 simulated servers take four minutes for eight steps. The feed has a backlog.

    python -m benchmarks.step_latency --holders 4 --job computations_per_shard=1 --tokens 7680 --microbatches 60     # small shards
    python -m benchmarks.step_latency --holders 4 --job computations_per_shard=1 --tokens 26112 --microbatches 102   # large shards

| Half of the holders have finished, s | Forward | Backward | Pieces | Sums | Update |
|---|---|---|---|---|---|
| 240 machines, 16,384 tokens | 0.89 | 2.02 | 2.42 | 3.09 | 3.69 |
| Simulator, small shards, the same code | 0.81 | 1.97 | 2.61 | 2.97 | 3.48 |

The model has no TCP outliers, and its network takes no CPU time from the executor. Its period is a mean of only six steps, so it is noisier than the latency.

## Changes

Each row adds one change. The figures are seconds for three seeds, from the first forward pass to the commit.

| | Small shards: latency | Period | Large shards: latency | Period |
|---|---|---|---|---|
| Before | 3.74, 3.75, 3.69 | 1.68, 1.69, 1.65 | 8.14, 8.97, 7.73 | 3.77, 4.04, 3.67 |
| A stage passes its norm on when its sums arrive | 3.60, 3.59, 3.58 | 1.69, 1.67, 1.66 | Not run | |
| Three calls are queued once the forward passes have started | 3.52, 3.51, 3.42 | 1.63, 1.62, 1.57 | 7.90, 7.78, 7.58 | 3.87, 3.75, 3.62 |
| **A forward pass preempts queued calls** | 3.52, 3.48, 3.34 | 1.62, 1.60, 1.53 | 7.75, 7.63, 7.32 | 3.73, 3.66, 3.49 |
| A job with twice the `microbatch_count` | 3.36, 3.35, 3.20 | 1.54, 1.53, 1.46 | 7.50 | 3.62 |

So the code gains 8% of the latency and 5% of the period. The last row is a setting, and changes the job's bits: each of the 46 hops costs one pass, so a deep pipeline wants small microbatches.
With two shards of 2,048 tokens every 2 s, computed twice, the three changes took the latency from 3.20 to 2.95 s in one seed.

**The norm.** Each sum starts with its part of the reduction, so the worker adds those itself. The first stage then waits for no other stage's executor.

**Preemption.** A holder had to choose between an idle executor, with one queued call, and a forward pass that waits for two. An executor that picks among its calls would
reply out of order, and the watchdog could not tell which step hangs. Instead, the worker sets a bit in shared memory for each queued call that a forward pass should overtake.
The executor answers such a call without running it, unless it has started, and the worker queues it again. An ideal executor, with one queued call and no delay, had latencies of 3.56 and 7.68 s where this had 3.52 and 7.71.

On real processes, with three stages of four small holders on four cores, executors skipped 127 calls in 12 steps, and the digests equaled those of the earlier code.
Preemption costs the worker CPU time: 59, 59 and 58 ms a step before, and 73, 61 and 61 ms with it, in alternating runs. Those cores were saturated, so the runs cannot show a gain: a step took 0.40, 0.44 and 0.41 s before, and 0.53, 0.42 and 0.42 s with it.

## On separate machines

The simulator's gains depend on its model of a call's time and of the links. Do they hold on real ones? Latency grows with the stages and not with the
shards, so ten stages of four holders on 44 Zen 5 machines should answer it. `benchmarks.reference` ran 7,680 tokens in 60 microbatches and four shards, computed once and
saturated, for 25 s each and in turns.

| Commit | Tokens a second | Gain of the mean |
|---|---|---|
| Before, `9403e1be` | 5,444, 5,361, 5,386 | |
| The norm and the full queue, `bfbdd18b` | 5,542, 5,520, 5,684 | 3.4% |
| Preemption, `0d8f9f1f` | 5,568, 5,825, 5,261 | -0.6% |

The first gain holds. That of preemption is smaller than the variation between runs, and one of its runs was the slowest of all. The later commits also have other changes of those hours.

## What failed

One seed each.

- **The older step first.** It looks right in a trace, where forward passes interrupt the pieces. But the period rose from 1.68 to 2.03 s, and the paced latency from 2.95 to 3.84 s.
  The forward passes of one step and the backward passes of the other must cross in some stage, and one of them waits. A forward pass that yields waits for the backward passes and the pieces, which is over twice as long.
- **Opposite priorities in the two replicas,** so that racing takes the undelayed stream of each step. With backward passes first in the second replica, the period was 1.44 s instead of 1.45,
  and the latency rose from 3.40 to 3.89 s. With its older step first, they were 1.41 and 3.30 s, within the variation between steps. Probably the streams cross too near the first stage, where both replicas must finish.
- Queueing two backward passes or two of any call without preemption, and sums that do not trail the pieces, changed the period by +1 to +2%.
- Three times as many slices, so that a forward pass waits for a shorter call, gained about 1% with an ideal executor. The slices are part of a step's bits.

## What stands in the way

1. **The hops:** 46 of about 32 ms are 1.5 s of the simulated cycle of 3.2 s. Over half of that is the pass, of which 2.9 ms reads the weights whatever the microbatch's size.
2. **Four serial parts of 0.3 to 0.4 s:** the forward passes, the backward passes, their crossing, and the first stage's pieces. Only smaller shards or faster kernels shorten them.
   `"auto"` had used eight shards on ten holders.
3. **The worker's CPU time has no large part.** In a profile with full-size traffic, Python was 49%, the kernel 17%, TLS 17% and libc 13%. No function had over 9% of the samples that held the GIL.
4. **Late sums.** 1% of the sums took over 150 ms instead of 36 to 53. When results are computed once, a partial total has one source, so one late holder delays its shard's next step.
   A second source would have cut the first stage's mean wait from 44 to 12 ms, computed from the traces. It is not built.
