# Giving way to the radio workload

## The problem

A busy process beside a worker lost half of its core. The systemd unit's `CPUWeight=10` did not help, since a weight ranks a unit only
within its slice. A niceness has the same limit: with autogroups, the kernel first divides a core between sessions.

## CPU priority

Only executors give way. A starved thread of the worker would hold the GIL and stop the heartbeats, and a starved template would miss its
0.25 s ping and be replaced. Two busy loops on one core of a shared virtual machine, one run each, with another job running:

| The low-priority loop | A busy competitor loses, same session | From another session, with the loop's autogroup at 19 |
|---|---|---|
| Normal, with the autogroup at 0 | 50% | 77% |
| `SCHED_BATCH` and niceness 19 | 1.5% | 4.6% |
| `SCHED_IDLE` | 0.1% | 3.5% |

The first plan was `SCHED_IDLE`. But no weight is below it, so an inference process would take half of training's time, not
[14%](fleet-inference.md). With niceness 19 for training and `SCHED_IDLE` for inference, the weights give 17%. In no CPU cgroup, each has its own
autogroup, and they do share equally, so [inference now pauses](bugs/inference-takes-half-of-training.md).

The slice has `CPUWeight=3`, not `idle`, because the worker's network thread is in it too.

`python benchmarks/radio_competitor.py --seconds 4` runs a saturated worker of a 77 MB stage on one core. Every commit needs it:

| Competitor | `priority` | It loses | Steps in 4 s | The worker was live |
|---|---|---|---|---|
| Busy, other session | `"normal"` | 50.0% | 11 | Always |
| Busy, other session | `"idle"` | 2.4%, 2.3% | 0, 0 | Always |
| 1 ms on and 1 ms off, other session | `"idle"` | 2.5% | 8 | Always |
| Busy, other slice | `"idle"` | 2.8% | 1 | Always |
| None | `"normal"`, alternately | | 18, 17, 14 | Always |
| None | `"idle"`, alternately | | 16, 17, 18 | Always |

So without a competitor, the cost is below this noise of 10%. It was not measured with four cores and 1 Gbps of traffic. After 50 s beside a busy
competitor, the worker was still a live holder, and the job had not halted. A stage whose holders are all starved commits at their speed.

A local cluster uses `"normal"`: its nodes are each other's competitors, and its faults signal a process group, which an idle executor leaves.

## Bounded work keeps its priority

At first an executor was idle from its fork, so building, loading and replaying got 1.4% of a busy core too. On busy hosts, fleets did not start and `update` timed out.
No fault test showed it, since none ran the default. Without privileges a niceness cannot be lowered, so the priority can change only once in a process.

| An executor gives way | Why not |
|---|---|
| For each call, through its autogroup, which can be raised again | A host allows ten such writes a second, and a cgroup has no autogroups |
| Once its worker is a holder | A learner with half a core may never reach the head, and would take that half forever |
| After a fixed CPU time | No value fits both a small stage and a replay of 14 s |
| **After the steps that were committed at its first step, and two more** | Chosen. The limit follows the head while commits or a drain wait for the worker, which a drain does until after the promotion |

The first three were not built. A new revision's executor starts again at normal priority. One that replaces a hung or crashed executor does not, since the watchdog restarts a starved call repeatedly.
Inference is idle from its start. The slice and a small CPU request lower the whole worker, so there the rule changes nothing against other workloads.

With two holders and a busy competitor in another session, that lost 1.9% and 3.0% in 10 s.

## A starved holder

[Why a step is late](late-steps.md) has replaced this section's rule, and ended its open cost.

Training once stalled for 11 and 13 s beside one starved holder of three. Without shards, the simulator shows no stall at 70 times the compute time. With shards, the holder keeps its shard, since its worker
sends heartbeats, until the step is overdue: 4 s, or three step latencies. The original runs left no logs, so this is their likely cause, not a proven one.

A timeout on calls cannot tell starvation from a large batch. So a worker with idle priority samples its executor in each tick: a runnable thread, and under a tenth of a core for 0.25 s.
The leader then gives its shard to others for the rest of that step, if they can commit. The longest step, with two shards:

| | Frozen | Starved, before | Starved, now |
|---|---|---|---|
| Simulator, three holders | 1.3 s | 4.6 s | 1.3 s |
| Simulator, five holders | 1.0 s | 3.8 s | 1.0 s |
| The same with `update_delay = 1` | 0.8 s | 4.7 s | 0.8 s |
| `radio_competitor.py --holders 3 --shards 2`, one run each | | 4.3 s, and 7 steps in 10 s | 0.9 s, and 26 steps |

**Still open.** A starved holder that falls behind becomes a learner, and its worker downloads copies and step records at normal priority. On loopback, with 77 MB of state and 32-bit gradients, the competitor lost
14 to 24% in 10 to 12 s that had a copy, and 11% in 75 s. Before both changes it lost 15 and 17% beside such a learner, and 5.0% while the stalled job kept the holder. With the slice, it lost 2.9%.

## DSCP

A mark helps only where routers have a class for it, and heartbeats share the marked connections, so a class without bandwidth would cost the worker its role. The default is therefore 0. The gain was not measured.

## I/O priority

Checkpoints are direct writes, so the writing thread's class applies. Only those writes are idle. A sync is not, since it can hold the file system's
journal, which a step record and so a vote needs. The effect on a competitor's I/O was not measured.

## Unavailable hours

The lead of the drain could come from a worker's measured link and its own stage. But servers that share the hours would then start at different times,
and the later ones would be chosen to replace the earlier ones. So it depends only on the job and the settings. 40 copies of 1.5 GB through one shared
1 Gbps link take 480 s, and 720 s with the usual factor for catching up. That equals six copies at 100 Mbps. In the simulator, 40 of 120 servers shared the hours, and were all the
holders of 8 of 16 stages. With copies of 12 s and a lead of 132 s, all were released with 115 s left. No shared link was simulated.

A stage with enough other holders would never have been refilled: the leader took every drain that a worker requested for a restart, and waited until the worker had been
silent for a while, which a live worker never is. A Kubernetes cordon had the same fault. A heartbeat now says whether the drain lasts.

## What gives way in each deployment

The model runs at niceness 19. Its I/O and checkpoint writes have the idle class, which the BFQ and mq-deadline schedulers honor.
Heartbeats, votes and step records keep their priority, so a starved worker stays live, and is replaced as a slow one.
The kernel first divides a core between cgroups or sessions, so the rest depends on how the worker runs:

| The worker runs | What gives way |
|---|---|
| Under systemd | `deploy/livestage.slice` has 3% of another slice's weight. Without that file, the worker has an equal share |
| In Kubernetes | The DaemonSet's small CPU request |
| In another CPU cgroup, such as a container's | Nothing, until you give it a low weight beside the competitor's cgroup |
| In no CPU cgroup | Each executor, in a session of its own with the lowest weight |
