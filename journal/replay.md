# Offline replay

## The problem

Replay should take at most 1.25 times its compute bound, on all cores. Steps cannot overlap, because each needs
the previous weights, so the parallelism is that of one step's pipeline.

## The design

- One process per core, since Python's share of a small stage is large and PyTorch's generator is global.
- Stage s runs in process s mod P. With v stages per process and M microbatches, the passes idle for
  (P-1)/(Mv+P-1) of the time, against (P-1)/(M+P-1) with consecutive stages.
- Stages apply the logged total at once, and the parent checks it. Updates run when no tensor is waiting.
- The parent compares digests in execution order, so the first difference that it names is the cause.

## What was tried

`python -m benchmarks.replay`, 24 stages of 15 MB with 16 microbatches of 8 tokens. The host was shared, with the
load average shown, on 32 cores. Only rows with similar load are comparable.

| Version | Load | Step on 1 core, ms | Step on 4 cores, ms |
|---|---|---|---|
| Queues, work in arrival order | 6 | 802 | 256 |
| Queues, a stage's microbatches back to back | 4 | 748, 807 | 248, 334 |
| The same, with `gc.freeze()` and less polling | 100 | | 378, 415, 433 |
| Shared memory slots and pipes, no threads | 100 | | 338, 341, 358 |

The guess that arrival order lost the time to cold caches was not confirmed: reordering gained nothing beyond the
noise. It stayed because it runs the passes in the order that the idle-time formula assumes. Timers inside a process
showed about 10% in queue calls, and feeder threads taking the GIL whenever an operator released it. A microbatch has one
payload in flight at any time, so one slot per microbatch in a shared file replaced the queues.

## The result misses the target

The bound is the executors' own time in plain loops that run on as many cores at once. It leaves out pipeline idle
time. At a load average of about 40:

| Job | Cores | Replay over bound |
|---|---|---|
| 24 stages of 15 MB | 1 | 1.12, 1.40 |
| | 4 | 1.50, 1.74, 1.82 |
| 8 stages of 151 MB, 4 microbatches | 4 | 1.34, 1.52, 1.52 |
| | 8 | 1.29 |

In the third row the formula above alone gives 1.375 for the passes. On an overloaded host a pipeline also waits for
whichever process was descheduled, which independent loops do not; how much of the rest that explains was not measured.
Resident memory grew by at most 0.6% between the third step and the end of these runs of 9 to 14 steps.
