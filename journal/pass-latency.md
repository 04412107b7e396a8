# The latency of one pass

## The problem

A step's critical path has 46 passes, and two more for each microbatch of a shard. In traces from 240 machines, a 32-token int8
pass of the reference stage took 9.3 ms forward and 10.7 backward (medians). Its 5.3 GOP need 1.9 ms on four idle cores.

All other figures are from the passes of `benchmarks/pass_latency.py`, with 5 ms between them, on four virtual CPUs of a Zen 5 host at load
averages of 70 to 140. The same code varied twofold within minutes, so variants alternated after every 16 passes. Later runs had
real-time priority, which removes preemption, but not the competition for caches, memory and the cores' other hardware threads.

## Where the time went

Medians in ms, from one run before the changes and one after most of them:

| | Forward, before | After | Backward, before | After |
|---|---|---|---|---|
| Four products, with quantization | 4.19 | | 4.49 | |
| Attention and its views and copies | 0.97 | | 1.93 | |
| GELU | 0.61 | | 0.77 | |
| Normalization, additions, module calls, guards, autograd | 1.79 | 0.27 | 1.81 | 0.32 |
| The native block: products, attention, GELU, normalization | | 4.23 | | 4.82 |
| Decoding and encoding the 16-bit boundary | 0.79 | 0.79 | 0.79 | 0.81 |
| Whole pass | 8.58 | 5.49 | 10.10 | 6.14 |

Half of a pass was outside the products, and little of that was arithmetic. Each product streams up to 28 MB through the caches, so the
code after it starts cold: 0.2 to 0.3 ms passed between two products that have one addition between them.

In the forward block, normalization takes 0.04 ms, the four quantizations 0.19, attention 0.10, GELU 0.09 and the products 3.97. Beside that run,
register-only `vpdpbusd` took 2.4 ms for the same operations, a plain read of the weights 1.8, and the products on cached weights 3.2.

## Each change by itself

| Change | Forward, backward before | After |
|---|---|---|
| Native GELU and short attention, for any model's int8 steps (the time between the adjacent products) | 1.58, 2.70 | 1.19, 1.71 |
| The forecaster's block as one native call | 11.17, 11.94 | 9.67, 10.17 |
| No guards or seeding around the built-in forecaster's passes | 9.67, 10.17 | 8.79, 9.49 |
| No modules or autograd in a stage of only such blocks | 6.08, 6.64 | 5.49, 6.14 |
| A thread pool without a mutex, which yields every 100 µs and not after every 64 pauses | 4.53, 4.87 | 4.30, 4.61 |
| L1 prefetches in the tile, and addresses instead of NumPy arrays | 4.63, 4.94 | 4.46, 4.73 |
| All, three runs | 7.0, 8.2; 6.2, 7.3; 6.1, 6.9 | 4.3, 4.6; 4.0, 4.4; 3.7, 4.0 |
| All, 64 tokens | 11.7, 13.7 | 7.9, 8.4 |

Two processes with the same code differed by up to 0.2 ms, so the fifth and sixth gains are barely resolved. The first and last stages keep autograd for
the embedding and the head, which adds 0.3 to 1.3 ms a pass.

Rows two to four apply only to `TrafficForecaster` itself. Recording any model's operators and replaying them natively would be general, but would skip
Python code that has effects. The block cannot call the kernel itself, because released jobs fingerprint its source. Float32 steps keep PyTorch's operators, and their bits.

With the fused block, int8 raised the validation loss on CESNET by 0.01% (`benchmarks.learning --width 256`, three seeds). The text task was not repeated.

## What did not help

| Attempt | Without, ms | With |
|---|---|---|
| Threads claim single tiles, one ahead, so that no prefetch is wasted | 4.11 | 4.35 |
| The same, with 0.5 ms bursts of another process on 8% of each core | 5.47 | 5.74 |
| Prefetching two blocks ahead | 5.74 | 6.52 |
| Touching each page of the next block first | 5.17 | 5.17 |
| One prefetch for each group instead of two | 4.46 | 4.54 |
| Pool threads pinned to the other CPUs; never yielding | 8.84 | 8.96; 10.15 |
| Huge pages for the heap through `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 5.96 | 5.63 |
| Huge pages for 512 MB at the heap's end through `madvise` | 5.16 | 5.15 |
| Waking the pool before decoding the input | 4.36 | 4.36 |

The tunable does gain, but glibc reads it only at `exec`, and a template process can be forked. The early wake-up is kept: these
virtual CPUs never halted, so the run could not show the latency that it hides. Its gain is unproven.

The bursts cost 1.3 ms, of which 0.4 is their CPU share. The rest could be recovered only by recomputing a preempted thread's tile, which needs
buffers that outlive the call. Running two queued microbatches together would save about 15% of their products, by the 64-token time. Neither was tried.

## Wrong guesses

- **"Loss and norm" takes 150 ms of the critical path.** That is the total's 23 hops from stage 0, at about 7 ms each. The next step's first activation
  follows at about 20 ms a hop, so the total delays the commit, and not the next step.
- **Float32 passes have regressed since `ac6e081`.** At 16 tokens, forward and backward took 17.3 and 22.4 ms there, and 17.0 and 22.8 before these changes, with equal
  outputs. Non-temporal prefetches changed nothing, and shallower blocks made the backward pass 13 to 20% slower.
- **Threads share a CPU.** Products often took the time of two threads. The cause was other jobs: with scheduler autogroups, their low priority had no effect.
