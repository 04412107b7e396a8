# The gradient of a sharded step

## Problem

A holder that computed shard 2, one that computed three shards, and a learner that only loaded the sums must write the
same image. A reference stage's gradient has 330 MB, and its exchange is on the critical path.

## Decisions

**`apply` uses nothing that the passes left.** It restores the parent, adopts shard 0's buffers and attributes from the sum
of slice 0, and then updates. The holder of shard 0 decodes them too, so holders and learners have one path.

**Adam decodes the sums block by block.** Milliseconds for `apply` on a reference stage (int8, 2 bits, four cores of a host at load
36, alternating steps, the first of each left out):

| | | Median |
|---|---|---|
| Decode in parallel into a preallocated gradient, then Adam | 292, 263, 260, 252, 225, 263 | 262 |
| Decode inside Adam | 264, 257, 213, 255, 208, 237 | 246 |

That is 6%, less than I expected, and 330 MB of memory. Other optimizers get the first form.

**The last stage's backward passes stay out of the forward phase.** With `compute_loss_weight`, an unsharded step runs each backward
pass right after its forward pass, to free the output. Shards always have weights, so at first they did that too. The cost model
showed the price: the forward phase then runs at the rate of f + b, and a microbatch costs 2b + f instead of b + f. A
sharded step now does it only if a shard's outputs exceed 64 MiB. The gain, a third of the passes' time, is computed and not measured.

**An absent gradient has no bytes.** A segment is summed over the shards that have it, and Adam leaves a parameter alone if none has.

**Finer slices gained nothing.** With 3 shards, 4 bits and 25 Mbps, one slice a shard gave 2.12 and 1.94 s, and four gave 2.21
and 2.03 s (host load 35 to 68).

`benchmarks/sharded_step.py`, at 4 bits, 40 slices and 1,024 tokens a shard, on the loaded host, in ms:

| | 32 forward | 32 backward | 40 pieces | 10 sums | 40 loads | apply |
|---|---|---|---|---|---|---|
| In one process | 292 | 263 | 114 | 20 | 5 | 212 |
| Through the executor process | 346 | 243 | 182 | 47 | 16 | 220 |

## What shards would falsify

| Case | Choice |
|---|---|
| Parameter hooks | Refused. They could run on the sum, but the norm must follow them, and each slice's reducer computes the norm |
| Repeated steps (global caches, stored clock values) | Refused, since a learner has no passes to repeat. Repeating one shard would be possible, and is not built |
| Buffers | Shard 0's, as in DDP. The trial refuses a buffer that microbatches get right and shard 0 does not, such as a sum of rows. A running job cannot tell that from batch normalization |
| Attributes | Each piece has digests of the attributes that its passes read and changed. If they differ, the sum names one and `apply` refuses, so a skipped non-finite step takes precedence. A counter that all shards advance alike is caught only by the trial |

Three first attempts were wrong:

- I detected "read before written" by comparing the first read with the stored object. `self.rows = len(x)` assigns an interned integer, which
  looks like a read, so uneven shards would have halted the job. Sharded jobs now also intercept assignments.
- Every sum had all attributes' arrays, and so a wrapped optimizer's whole state. Unchanged arrays are now references to the parent's.
- Splitting a `ModuleModel` filled its global caches before the trial, which then missed them. They are emptied in between.

## The evening reclaim with 32-bit gradients

`evening_reclaim` with `data_parallel_size = 2` and int8 products, on CESNET's data and 240 servers, does not keep its 2 s period (one run at `7027b6c3`, on 32
cores that other work shared). A step took 16 s, and 36 were committed, so the outcome was `incomplete`. The log replayed, with no violation.
A holder's network traffic was 12.2 MB a step. At the scenario's scale, most links have 10 Mbit/s, on which that takes 9.8 s: the 32-bit gradients
need five times the period, whatever the CPUs do. Such a job needs `gradient_bits`.

With `gradient_bits = 2` as well (one run at `fb7c3a5f`, on 32 otherwise idle cores), it completes all 190 steps and replays, with no violation.
A step takes 1.83 s and 0.67 MB a holder, the longest stall is 0.54 s, and all 46 migrations end.
