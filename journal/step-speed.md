# Step speed against PyTorch's pipeline

## Problem

The target is twice the steps per second of `torch.distributed.pipelining` when compute-bound, and at most 1.15
times the bound when link-bound. `benchmarks/peers/steps.py` measures both, and
[measurements-steps.md](measurements-steps.md) has the results. The first comparison gave 0.66 to 1.0 times on Zen 3, and
0.9 to 1.8 times on Zen 5. Earlier gains are in `matrix-multiply.md` and `stage-step.md`.

## Wrong guess: the peer is GPipe

The first run, against GPipe with 4 microbatches, gave 2.4 times at width 1024 and 64 tokens. A search over
schedules then found a zero-bubble schedule fastest in every case. Seconds on Zen 3, with one core a node:

| Width x tokens | Best (microbatches) | Best GPipe | Best 1F1B |
|---|---|---|---|
| 1024 x 64 | 0.278 (1) | 0.422 | 0.538 |
| 1024 x 1024 | 1.77 (8) | 2.02 | 2.07 |
| 2048 x 256 | 2.07 (2) | 3.84 | 4.41 |
| 3232 x 64 | 2.30 (2) | 4.55 | 4.96 |

That schedule defers weight gradients into the bubble, as livestage does, which removes most of livestage's
structural advantage. The search timed 1 to 5 steps per setting, with other cases running beside it, so settings
within about 20% of each other are not ranked reliably.

## Wrong guess: PyTorch's matrix product is slow everywhere

`benchmarks/matmul.py` on Zen 3, whose FMA peak is 102 GFLOP/s. Forward / input gradient / weight gradient:

| Tokens, layer | livestage | MKL |
|---|---|---|
| 16, 3232 to 3232 | 90 / 56 / 66 | 41 / 48 / 45 |
| 64, 3232 to 3232 | 93 / 77 / 81 | 70 / 79 / 80 |
| 1024, 2048 to 2048 | 84 / 84 / 69 | 93 / 94 / 94 |

There MKL is at 92% of the peak for large products, so no kernel can be twice as fast. The advantage on Zen 5
(`matrix-multiply.md`) belongs to that CPU.

## Roofline when compute-bound

A stage of P parameters does 6 P T operations for T tokens. With S stages, m microbatches, and forward and input
gradient times F and B for the whole batch, a step is at least (1 + (S - 1) / m) (F + B) + W + U. W is the weight
gradient with its norm, and U the update.

At width 1024, 1,024 tokens, S = 3 and m = 16 on Zen 3, the FMA peak gives F = B = W = 0.253 s, so 0.82 s plus U.
The peer took 1.34 to 1.64 s, so twice its speed would need the full peak and a free update. One stage alone
measured 0.319, 0.404, 0.374 and 0.035 s, for which the formula gives 1.22 s. The cluster took 1.43 s with its disks
in memory. Six such stages side by side are each about 8% slower than one.

With few tokens, W and U dominate, and both move the whole state through memory. A trace at width 1024, 64 tokens,
one microbatch and 4 cores on Zen 3 had 45 ms forward, 73 ms backward, W = 22 ms and U = 33 to 40 ms. livestage's U
writes a new image and hashes it, and starts only after every stage's norm. The peer updates in place, and each
stage as soon as it can. From 1 to 4 cores, W fell only from 25 to 18 ms and U from 32 to 26 ms, which suggests
memory bandwidth. All six holders share it on one host.

Two peer pipelines at once (`--peer-copies 2`) load the host as livestage's two holders do. At width 1024, 1,024
tokens and 4 cores they took 0.84 to 0.85 s, against 0.67 to 0.87 s for one, so contention explains little there.

## Bound when link-bound

A microbatch of 16 tokens at width 320 is 20,480 bytes. Two TLS records add 44 bytes and 15 segments add 990, so it
takes t = 17.2 ms at 10 Mbit/s. The shaper passes two frames at once, so one hop on an idle link takes h = 14.8 ms.

The second-to-last stage gets its first input after S - 2 hops. Its one uplink then carries m activations and m
gradients, the last of which arrives (2m - 1) t + h later, and has S - 3 hops to go. So a step is at least
(2S - 4) h + (2m - 1) t = 1.184 s for S = 24 and m = 16. This leaves out all compute, acknowledgements and votes.

A trace of a 1.48 s step on Zen 3:

| Part | Bound, ms | Measured, ms | Cause of the difference |
|---|---|---|---|
| First activation to stage 22 | 325 | 400 | 2.2 ms of compute and about 1 ms of messaging per hop |
| Stage 22's transfers | 534 | 647 | Both directions compete on its uplink and its downlink |
| Last gradient to stage 0 | 325 | 423 | 2.5 ms of compute and about 2 ms more per hop |
| Weight gradient and update of stage 0 | 0 | 30 | |

Compute on that path is about 140 ms. With it the bound is 1.32 s, and 1.50 s is 1.13 times that.

## Changes tried, each alone, on Zen 3

| Change | Before | After | Kept |
|---|---|---|---|
| No backward pass until all of a stage's activations have arrived; link-bound step, three alternating runs | 1.484 to 1.521 s | 1.485 to 1.511 s | No |
| Cubic instead of BBR, in case pacing wastes the shaper's burst; link-bound step, one run | 1.476 s | 1.488 s | No |
| AVX2 tile unrolled 4 times, one prefetch per group; 1,024 tokens, one run | 84 / 84 / 69 GFLOP/s | 82 / 81 / 73 | No |
| Pool threads spin for 1 ms instead of 50 µs; three phases of a 4-core stage | 494 ms | 388 ms, then 491 ms | No: it did not repeat |
| Each pool thread pinned to a CPU; a 4-core stage at 64 and 1,024 tokens, one run | 90 and 516 ms | 78 and 461 ms | No: within the noise above |

The first was expected to gain 95 ms, by letting activations through before gradients compete with them. Why it
gained nothing was not traced.

## Changes kept, each alone, on Zen 5

A profile of one stage put 40 to 55% of a 64-token step into W and U, which gained little from four cores. Memory
bandwidth was the wrong explanation: a C++ loop with the same traffic took 145 ms for 1.5 GB on one core and 60 to
100 ms on four, where U took 225 and 186. The copy before PyTorch's in-place kernel, and the GIL, cost the rest.
Milliseconds from `python -m benchmarks.stage_step` at width 1024, alternating on a busy host:

| Change | Phase, tokens | Cores | Before | After |
|---|---|---|---|---|
| A native Adam kernel reads one image and writes the next | U, 64 | 1 | 30, 35 | 17, 14 |
| | | 4 | 24, 22 | 14, 11 |
| The squared norm runs on the native threads, instead of one Python task per megabyte | W, 64 | 1 | 19, 21 | 16, 13 |
| | | 4 | 16, 15 | 7.3, 6.8 |
| GELU, SiLU and attention use all cores | F + B, 1,024 | 4 | 228, 187, 192 | 204, 162, 205 |
| `nn.MultiheadAttention` defers its weight gradients too; an encoder layer of width 1472 | B + W + U, 288 | 1 | 473, 426, 370 | 353, 362, 360 |

The threaded operators' gain is near the noise of these runs. In a profile, those operators had been 13% of the main thread's time.
[The matrix product](matrix-multiply.md) has five more changes.

**Adam.** The kernel has the bits of PyTorch's fused one, except after a parameter's last whole vector, where PyTorch
rounds differently. Non-temporal stores through a staging buffer (145 ms), software prefetch (168 to 186 ms) and a
streaming hash of 4 KB pieces (205 ms) were no better than plain stores with a hash per chunk (145 ms), so the
hash stays the library's. With six holders on one host, all three together do take 25% off U, which is 5% of a step.

**Threaded operators.** PyTorch's threads change bits wherever they split a sum or move a vector loop's remainder. A
fixed number of parts for every operator would make that independent of the cores, but operators such as `index_put_`
then add with atomics, in any order. So only listed operators are split, and only where the result equals one thread's.
Their OpenMP regions run on the native pool, because two pools would spin on the same cores.

**Rejected by arithmetic.** The norm of a weight gradient follows from two token-by-token Gram matrices, which would
let W merge into U and save a quarter of their traffic. That costs 8% of W at width 1024 and 64 tokens, 17% at width
2048 and 256 tokens, and gains about 40 ms of 600 at best. Computing part of W in the bubble gains at most
(S - 1) B / m, 4% at 16 microbatches, and passes over the gradient twice.

## Result

On Zen 5, eight of fourteen cases reach twice the peer's speed, and the others 1.5 to 1.9 times. On Zen 3 one stage's
update fell from 32 to 21 ms and its products did not change, so the peer stays ahead there. Spinning threads cost CPU
time: a series of one- and four-core runs used 20% more than with `baseline`.
