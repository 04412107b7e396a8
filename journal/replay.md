# Offline replay

## The problem

Replay should take at most 1.25 times its compute bound, on all cores. Steps cannot overlap, because each needs
the previous weights, so the parallelism is that of one step's pipeline.

## The design

- One process per core, since Python's share of a small stage is large and PyTorch's generator is global.
  If that gives one process over 1.25 times the mean number of stages, one process per stage.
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

## Measuring on a host whose speed changes

The same replay took 200 and 420 ms a step within a minute, so a bound measured afterwards gave arbitrary ratios
(1.10 to 1.82). The benchmark now stops the replay about every second and runs the reference loops for as many steps. Its
bound is all work over the cores, with no allowance for idle time.

Timers in the processes, on 4 cores, gave this share of time waiting for a tensor:

| Stages, width, microbatches | Waiting | Cause |
|---|---|---|
| 24, 320, 16 | 13% | The formula gives 3%. In the reference loops, the slowest core took 1.08 to 1.22 times the mean |
| 8, 1024, 4 | 21% | Dependencies: the passes idle for 27% |
| 6, 512, 8 | 29% | Two processes have two stages, and two have one |
| 4, 512, 4 | 37% | Dependencies: the passes idle for 43% |

## Using the idle time

The first three options were switched every three steps within one replay. The figures are median step times in ms, with
all three on and with only that one off, for 4 x 512, 8 x 640 and 6 x 320. Their code is in the commit "Try elastic
threads, polling and split updates in replay".

| Option | Without | With | Verdict |
|---|---|---|---|
| Busy processes run threads on the cores of idle ones | 222, 213, 105 | 210, 269, 106 | No gain. I expected the most from it |
| Poll for 5 ms before sleeping | 235, 245, 103 | 210, 269, 106 | Within the noise |
| Check for tensors between the weight gradients and the update | 229, 251, 103 | 210, 269, 106 | Within the noise |
| All three | 219, 247, 98 | 210, 269, 106 | Removed |
| One process with 4 threads, 4 x 512, before the native update | 197, 220, 227 | 260, 265, 302 | Slower |

The others are times over the bound, in alternating runs.

| Option | Without | With | Verdict |
|---|---|---|---|
| Keep freed memory in the heap, 24 x 320 | 1.34, 1.41 | 1.36, 1.50 | No gain |
| One `SCHED_BATCH` process per stage, 24 x 320 | 1.36, 1.50 | 1.41, 1.69 | Slower |
| The same, 6 x 512 | 1.53, 1.60 | 1.30, 1.36, 1.45, 1.51 | Kept, where the stages divide unevenly |

## The result misses the target on several cores

At a load average of 20 to 40. Each value is one run.

| Job | Cores | Step over the bound | Over the slowest core's work |
|---|---|---|---|
| 8 stages of 15 MB | 1 | 1.15, 1.19, 1.40 | The same |
| 24 stages of 15 MB | 4 | 1.36, 1.39, 1.44 | 1.13, 1.23, 1.18 |
| 8 stages of 151 MB, 4 microbatches | 4 | 1.17, 1.34, 1.34 | 1.05, 1.22, 1.22 |

A pipeline runs at its slowest core's speed, so the last column suggests that equal cores would meet the target. That was
not measured. Four stages of width 512 with 4 microbatches take 1.7 times the bound, as the formula predicts. Four stages
of width 64 take 3.0 to 4.7 times the bound, and are hardly faster than on one core.

The command adds 4.2 to 5.3 s, whatever the log's length: imports, the fingerprint, building the stages and writing the
file. Resident memory grew by at most 0.4% in these runs, and by 0.1% over 1,000 steps at width 64.
