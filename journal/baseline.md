# The baseline

The tag `baseline` is commit `7353ece`, the first on which the main job ran to completion: 240 servers, 24
stages at scale 1:100, three etcd members, the Milan traffic data, one 32-core host that other work kept at a
load average of about 35. One run each.

| Scenario | Undisturbed step | Longest stall | Goodput | Violations |
|---|---|---|---|---|
| Evening reclaim | 0.96 s | 0.95 s, when the leader was killed | 100% | 0 |
| 40 servers crash | 1.48 s | 1.28 s | 100% | 0 |

In the reclaim all 46 migrations completed, the longest in 15.6 s, and no stage fell below two holders. A
holder used 0.10 CPU seconds, 374 kB of network and 495 kB of disk per step.

The baseline already has the native matrix multiply and the deferred weight gradients, because they were
built in parallel with the protocol. Their gains are in `matrix-multiply.md` and `stage-step.md`, and do
not appear in a comparison with this tag.

An earlier commit, `03865a9`, kept every promise in the same scenario but ended with a backlog (goodput 83%,
stall 3.3 s), at a load average near 100. `source-switching.md` has what changed between the two.

## 40 of 240 servers crash: comparison with the baseline

`benchmarks/slowest_steps.py`, two commits alternately, on a 32-core AMD EPYC virtual machine that ran nothing
else, with generated traffic. Five of 30 zones are killed at 21 s, one second into a step, which removes 19
holders. An undisturbed step takes 1.24 to 1.33 s on every commit. Every run kept every promise. The target is a
stall of at most 1 s.

| Duration, seeds | Commit | Longest stall of each seed, s | Goodput |
|---|---|---|---|
| 150 s, 1 to 3 | Baseline | 1.25, 1.40, 0.81 | 100% |
| | `8dd9eeb`, before the fix | 1.62, 1.33, 1.28 | 100% |
| 40 s, 1 to 3 | `7774f9e`, the fix's parent | 1.44, 1.41, 1.48 | 100% |
| | `5a84fca`, the fix | 0.66, 0.39, 0.50 | 100% |
| 40 s, 4 to 6 | Baseline | 1.00, 1.34, 0.89 | 95, 95, 100% |
| | `eca5059`, after the fix | 0.48, 0.47, 2.24 | 100, 100, 90% |
| 12 s, 4 to 6, crash as a step starts | `eca5059` | 0.71, 0.96, 1.15 | 100% |

The 2.24 s came 11 s after the crash, and every step until then stalled at most 0.62 s. During that run and the
one with 1.15 s, the virtual CPUs waited 358 s for the hypervisor, against at most 9 s in the other runs.

The 40 s runs end before the copies do, and before the servers return. In the 150 s runs of `8dd9eeb`, no step
after 40 s stalled more than 0.50 s. The baseline's median latency was 1.5 to 1.8 s a minute after the crash, when
that of `8dd9eeb` was 1.33 s. The baseline's longest copy was shorter: 22 to 23 s against 23 to 28 s.

### Cause

CPU was not the limit: 5 to 9 cores were busy. The slowest step was always the one at 22 s, in which the dead
holders are silent but not yet demoted. The simulator, with 24 stages of five holders and the same ratio of
tensor size to link rate, reproduced it, and a trace of each payload showed three causes:

1. Sources ranked replicas among live holders, but subscribers chose sources by an index that counted dead ones.
   A leading replica whose source had died took the last replica, which is served last at every reduced stage.
2. When a stream became complete, a source served subscribers in the order of subscription. A leading replica's
   last payload could queue behind a whole deferred stream: 0.13 s at each reduced stage.
3. A stage with three surviving holders had no deferred subscriber, so its third holder halved a leading one's rate.

Simulated stalls in seconds, over five sets of 19 crashed holders:

| Corrected | Step after a crash in mid-step | Step that starts with the crash |
|---|---|---|
| Nothing | 1.21 to 1.83 | 0.97 to 2.02 |
| 1 | 0.45 to 1.21 | 0.61 to 1.22 |
| 2 | 1.21 to 1.70 | 0.96 to 2.07 |
| 1 and 2 | 0.17 to 0.76 | 0.62 to 1.14 |
| 1 and 2, and a silent source is replaced by the preferred one, not by an announcer (rejected) | 0.17 to 0.76 | 0.47 to 1.32 |
| The same, and the return delay applies only to the source that was late (rejected) | 0.17 to 0.76 | 0.47 to 1.15 |
| 1, 2 and 3 (chosen) | 0.14 to 0.66 | 0.60 to 1.19 |

The first comparison of these options showed no gain. The simulated producer draws the row count, and the
measured step had a single microbatch.

### What remains

A crash as a step starts can miss the target, in the simulator too. For the first second no view reports the dead
holders, so a replica spends at least 0.16 s on a probe at each dead source, one after another. Probing all
sources when the step starts, or treating a connection reset as silence, would overlap these waits. Neither was tried.

Five full runs of `39cf15a` stalled 0.37 to 0.67 s. In the three that were inspected, 6 of 25 migrations were incomplete.
Those sampled began as the crashed servers returned with their disks, fetched no chunk, and ended within 8 s.
