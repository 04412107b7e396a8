# Measurements: the reference job, stalls, replay and export

These are the complete tables, with the runs of older commits. [The manual](../docs/performance.md) has the figures that users need.

A step's *stall* is its service time minus the median of ten undisturbed steps; [Scenarios](../docs/scenarios.md)
defines it. All machines are AMD EPYC virtual machines on shared hosts. [Migration](measurements-migration.md)
compares copy strategies and holder counts, and gives disk writes. [Other systems](measurements-steps.md) has step
times and fleet changes against PyTorch's pipeline, torchrun and torchft. [Components](measurements-components.md#matrix-products) has matrix multiply.

## The reference job

The reference job trains 24 dense transformer blocks of width 2,624 (1.98 billion parameters, 0.99 GB a stage) on
[CESNET's traffic](../docs/forecaster.md), with 16 tokens a row and a batch every 2 s. Its 240 workers have 4 cores and 16 GB. Limit
their links to 1 Gbps with 10 ms round trips, and run this on every machine, each with its own index:

```sh
python -m benchmarks.reference --data cesnet-hourly --feed-options='--value-column n_bytes' --tokens 2560 \
    --job options.log_scale=true holders_per_stage=10 data_parallel_size=4 microbatch_count=80 \
          matmul_precision=int8 gradient_bits=2 boundary_bits=8 \
    --reclaim 40 --reclaim-at 16 --notice 36 --export-at 19 --duration 100 \
    --output results --index "$INDEX" --hosts $HOSTS
```

The first host runs `livestage feed`, checks the history and prints the figures. The next three are coordinators. Forty
holders are drained at once, killed at their deadline, and restarted 4 s later. An export of 7.9 GB starts during the copies.
`--help` lists the options. Without `--hosts` and `--index`, everything runs on one host: use a small `--stages` and `--width`.

The machines have Zen 5 CPUs whose speeds differ by a factor of two to four, and their network uses their own cores.
The targets, 8,192 tokens every 2 s with a stall of 0.25 s, are missed.

This job has run once, at `d1972e7`, with drains at 8 s and an export at 11 s. **That run is incomplete:** its machines were shut down
at 29.5 s, before the deadline and the return, so it has no stall figure, history check or replay. By the leader's log, it kept up until
then. Its fourth step committed 2.4 to 2.6 s after its batch was due, and its fourteenth and last within 2.3 s. Of the 40 servers, 31
were released within 3 s, and five more within 21 s.

The complete runs predate the fused int8 passes, and have 16-bit boundary tensors. Each row is one run on the same machines.
A backlog of 1 or 2 at the end of the feed means that the job kept up. All times are in seconds.

| Tokens a step; microbatches | Period | Commit | Median step | Backlog | Stall: undisturbed; drains and export; return | Migration: median, longest | Longest drain | Export |
|---|---|---|---|---|---|---|---|---|
| 8,192; 128 | 4 | `94c400c` | 4.01 | 1 | 0.17; 0.53; 0.58 | 15, 17 | 25 | 101 |
| 2,048; 64 | 2 | `94c400c` | 2.11 | 6 | 0.46; 1.10; 1.66 | 14, 38 | 33 | 56 |
| 1,024; 64 | 2 | `94c400c` | 1.92 | 2 | 0.23; 2.57; 0.33 | 16, 25 | 30 | 94 |
| 1,024; 64 | 2 | `1c1cb07` | 2.01 | 7 | 0.49; 2.54; 1.00 | 13, 61 | 33 | Over 111 |
| 1,024; 64, `--seed 1` | 2 | `1c1cb07` | 2.07 | 7 | 0.56; 2.47; 1.42 | 14, 82 | 20 | 109 |

The [cause of the 2.5 s stalls](export-stall.md) is fixed, and the leader no longer delays steps for returning servers.
Neither change is measured on 240 machines. [The journal](reference-job.md) has the other runs.

- The history checker found no violation in the logs and disks. Only the first four steps of one log were replayed, with equal digests.
- The mean training loss fell from 1.20 in the first fifth of a run to 1.00 in the last.
- The median worker wrote 28 to 45 MB/s, which is 2.4 to 3.9 TB a day. It used 3.9 GB of memory, and the largest 5.3 GB.
- The feed of the 2,048 tokens ended at 86 s. The `--seed 1` run continued with 40 crashes and their restart, which its medians and
  migrations include. The longest stall was then 2.88 s, and the backlog grew to 10 in 36 s.

### Smaller fleets

These are single runs of the same command, on the same kind of machines and links. None violated a promise. The first three have two stages.

| Options | Commit | Median step, s | Longest stall, s | Other results |
|---|---|---|---|---|
| 20 workers, `--tokens 3072 --period 1.25 --reclaim 3 --crash 3`, an export | `d1972e7` | 1.20 | Undisturbed 0.09; drains and export 0.29; return 0.21; crashes 0.70 | The crashes came during the return's copies. The commit latency rose from 1.2 to 2.5 s, and was 1.6 s when the feed ended, 18 s later |
| 18 workers, eight holders, `--tokens 6144 --reclaim 2 --replay-steps 3` | `3decb16` | 1.67 | Undisturbed 0.07; copies and a full-state export 0.57 | Migrations took 10 and 11 s. Three steps were replayed from the export, with equal digests |
| 12 workers, two shards of three holders, `--tokens 1536 --period 1.5 --crash 2 --freeze 2 --crash-interval 10.6` | `d1972e7` | 0.99 | Undisturbed 0.02; crashes 0.12; freezes 0.28. The target is 0.5 | The victims were random holders, and need not have been leading ones |

These earlier runs have no reclaim. Their shards have int8 products and 16-bit boundary tensors.

| Job | Commit | Result |
|---|---|---|
| 24 stages of two holders, int8, 16-bit boundary tensors | About `5bc2511` | 768 tokens take 1.73 s |
| The same in float32 | `08fad95` | 256 tokens take 2.76 s |
| The same with 1,536 tokens, after a power loss of all workers | `682c56b` | Training resumes in 19.5 s |
| 2 stages of eight holders, four shards, 3,072 tokens | `682c56b` | With 2, 4 and 8 gradient bits, a step takes 1.20, 1.72 and 2.98 s |
| The same with 2 bits, on other machines | `682c56b` | Four shards take 1.31 s, three 1.37 s, and eight that are computed once 1.13 s |
| Four shards, with a crash of one holder; of three; of the leader and its etcd member | `682c56b` | Stalls of 1.01; 0.96; 0.25 s |
| Four shards, after a power loss of all workers | `682c56b` | Training resumes in 13.0 s |
| 2 stages of width 1,536, two shards, 4,096 tokens, one core, 10 Gbps | `ee28630` | With 2 and 32 gradient bits, a step takes 2.93 and 4.33 s. On other machines, 4 and 8 bits take 2.67 and 2.41 s |

### Scaling

Each point is one saturated run of two stages with K shards on 4K servers, and counts five to seven steps. The batch grows with K.

```sh
python -m benchmarks.reference --data cesnet-hourly --feed-options='--value-column n_bytes' --tokens $((3072 * K)) \
    --job options.log_scale=true holders_per_stage=$((2 * K)) data_parallel_size=$K microbatch_count=$((48 * K)) \
          matmul_precision=int8 gradient_bits=$((K > 1 ? 2 : 32)) boundary_bits=8 \
    --stages 2 --period 0 --reclaim 0 --settling-steps 0 --duration 6 --output results --index "$INDEX" --hosts $HOSTS
python -m benchmarks.reference.plot_scaling journal/scaling.svg   # from the runs' tokens_per_s in benchmarks/reference/scaling.csv
```

![Tokens a second against servers](scaling.svg)

| Servers | Commit | Gain from four times the servers, at 1 Gbps | At 10 Gbps | Target |
|---|---|---|---|---|
| 4 to 16, with four cores | `d1972e7` | 2.35 | 3.24 | 3.2 |
| 4 to 16, with one core, `--width 1536`, 2,048 tokens a shard and 16-bit boundary tensors | `ee28630` | 2.57 | 2.62 | 3.2 |
| 8 to 32 of the same | `ee28630` | 3.61 | 4.06 | 3.2 |

One shard exchanges no gradients, so the step to several shards gains the least.

### Predicted step times

`livestage check` on an idle four-core machine predicts 4 to 22% less than the median step of the five two-stage runs at `d1972e7`
that it was compared with. Its model of the gradient exchange was corrected after those runs, and had been up to 35% low. For
one-core machines, where the network competes with the passes, it predicts 18 to 53% too little. The target is 25%.

### 1,000 servers

One run at `234c454` had 1,000 workers on 36 machines of 8 cores, with no added latency. Its options were `--stages 96 --scale 100
--cores 1 --settling-steps 3 --crash-leader --reclaim 160 --reclaim-at 24 --spread 30 --notice 40 --return-spread 10 --duration 120`.
It kept up with a batch every 2 s, met every deadline, and had no violation. The log was not replayed.

| Median step | The links' bound | Stall: leader's crash; reclaim; return | Migration: median, longest | The leader with its etcd member |
|---|---|---|---|---|
| 1.90 s | 1.64 s | 1.38; 0.86; 0.85 s | 15, 26 s | 0.8 cores |

Stalls before the crash were at most 0.13 s. During the reclaim, the leader's process used over 0.9 cores.

## Stalls at scale 1:100

```sh
python benchmarks/stalls.py examples/scenarios/planned_changes.toml --seeds 61 62 63 --output /var/tmp/stalls
python benchmarks/slowest_steps.py examples/scenarios/planned_changes.toml --seed 61 --output /var/tmp/steps  # with CPU use
```

The runs use etcd and default settings. Fleets of up to 40 servers ran four at a time, on 8 cores each of an otherwise idle
Zen 3 host, alternating with release 0.1, at `6814362`. Larger ones ran earlier, on 32 cores.
Every listed run kept all promises.

| Scenario | Seeds | Longest stall, s | In 0.1 | Target | Met |
|---|---|---|---|---|---|
| `planned_changes`: leaves, a whole stage leaving, an export, joins | 3 | 0.09, 0.05, 0.12 | 0.18, 0.06, 0.15 | 0.25 | Yes |
| `planned_bursts`, 240 servers: zones leaving, reclaimed learners, notices of 1 s | 3 | 0.20, 0.34, 1.33 | | 0.25 | In 1 of 3 |
| `server_faults`: crashes, freezes, link drops | 3 | 0.07, 0.09, 0.10 | 0.05, 0.17, 0.03 | 1 | Yes |
| `mass_crash`, 240 servers | 3 | 0.16, 0.51, 0.51 | | 0.5 | In 1 of 3 |
| `leader_failover`: crash, freeze and partition, with the etcd member | 3 | 0.68, 0.65, 0.52 | 0.59, 0.59, 0.62 | 0.75 | Yes |
| `saturated_handoff`: goodput 92 to 94%, and 92 to 96% in 0.1 | 3 | 0.39, 0.54, 0.32 | 0.36, 0.38, 0.33 | 0.5 | In 2 of 3 |

- In `planned_changes`, a holder uses 0.114 to 0.126 s of CPU a step (0.101 to 0.109 s in 0.1), and the leader 0.11 cores (0.07).
- `python -m benchmarks.leader_load` runs real coordinators with 96 stages of ten synthetic holders, four shards and a batch every
  2 s. In three runs on a busy Zen 3 host, the leader used 0.65 cores and a follower 0.12. The median step took 0.41 to 0.80 s beyond
  the holders' 1.2 s, and 1.4 to 1.5 s with a crash of the leader. A commit record has 24 kB.
- The 1.33 s was a step with an export and 14 copies.
  The 240-server runs shared their host with a few simulator processes.
- In `saturated_handoff`, the longest drain takes 22 to 25 s (26 to 33 s in 0.1).
- Broken links between workers in all but one pipeline replica stall a step by up to 0.13 s in the simulator. In step 1, and
  during a handoff in an unsharded job that is busy over half of the time, a broken link is found only when the step is overdue.
- With 240 servers, an undisturbed step takes 1.2 to 1.5 s, a holder uses 0.13 to 0.19 s of CPU a step, and the leader
  0.4 cores. On 8 cores they are CPU-bound: `planned_bursts` then stalled for 3.2 to 6.8 s (2.4 to 4.5 s in 0.1), and
  missed P4's 5 s in two of five runs.

These were measured at `39cf15a` only. The first two ran from acceptance files that are not in the repository, and
their counterparts in `examples/scenarios/` have other event times and counts.

| Scenario | Seeds | Longest stall, s | Target | Met |
|---|---|---|---|---|
| `last_holder`: from the crash to the next commit | 5 | 15.1 to 15.3 | 15.6 | Yes |
| `evening_reclaim`, 240 servers: every batch committed, never below two holders | 5 | 0.70 to 0.91 | 2 | Yes |
| `undisturbed`, 240 servers: the noise floor | 1 | 0.02 | | |
| `thousand_servers`: 96 stages, 160 reclaimed, scale 1:400, a 4 s period | 1 | 0.38 | 0.25 | No |

At that commit, a placement took 2 to 49 ms (`benchmarks/placement.py`). On separate machines with 5 to 20 ms round
trips, a server's power loss stalled 0.01 to 0.04 s, a site's 0.48 s and the leader's 0.86 s.

The peak in this run of `evening_reclaim` is the leader's crash.

![Step times through an evening reclaim on 240 servers](reclaim.png)

## Full size

The figures from here on are from `39cf15a`, unless another commit is named. The acceptance file
`full_size_handoff` moves 1.5 GB over a 1 Gbps link while training runs. Its wire time is 12.6 s. At a stage
utilization of u, the bound with catch-up is 12.6 / (1 - u) s. A learner is promoted up to a step behind the head, so it
can beat that.

| Where | Runs | u | Promoted after, s | Over the bound | Sent / state | Memory / state | Longest stall, s |
|---|---|---|---|---|---|---|---|
| One idle host, 32 cores | 1 | 0.33 | 19.1 | 1.02 | 1.19 | 3.6 | 0.23 |
| 8 cores of a busy host, at `12f4a65` and `6b0dc03` | 5 | 0.44 to 0.51 | 21.0 to 28.4 | 0.91 to 1.11 | 1.23 to 1.30 | 3.6 | 0.20 to 0.51 |
| Separate machines, 10 ms round trips; log not replayed | 1 | 0.51 | 30.5 | 1.19 | 1.32 | Not read | 0.47 |
| Target | | | 36 | 1.25 | 1.5 | 4 | 0.25 |

The stall target is missed in four of these seven runs.

### The main job, unscaled

`python -m benchmarks.machines` ran `benchmarks/machines/main_job.toml` once, at commit `2171f5c`: 240 machines with
2 cores and 8 GB, 24 stages of 1.5 GB with five holders, links limited to 1, 2.5 and 10 Gbps, and 40 servers drained
and returned. The log was checked, but not replayed.

| Step time | Slowest step | Migrations | Longest drain | Below two holders |
|---|---|---|---|---|
| 3.9 s | 5.5 s | 40 of 40, in 26 to 72 s | 10.2 s | Never |

The job ran at half the feed's rate of a batch every 2 s, so a backlog grew. A holder computes for 1.1 s a step on one
core, and with 8 microbatches the forward and backward waves each take 31 microbatch times of compute and transfer.

## Replay and export

The target for both is 1.25 times the bound. Replay's bound is all its compute divided by the cores. Export's is the
link of one holder per stage.

| Command | Runs | Time over the bound |
|---|---|---|
| `python -m benchmarks.replay --stages 8 --steps 14 --cores 1` | 6 | 0.81 to 1.22 |
| `python -m benchmarks.replay --steps 16`: 24 stages, 4 cores | 6 | 1.32 to 1.72 |
| `python -m benchmarks.replay --stages 8 --width 1024 --microbatches 4 --steps 12`: 4 cores | 6 | 1.28 to 1.42 |
| `python benchmarks/export.py --stages 1 --holders 1 --state-mb 500 --link-mbps 1000`, at `30379d9` | 3 | 1.01 |
| `python benchmarks/export.py`: 24 stages of 15 MB, at `30379d9` | 3 | 1.14 to 1.15 |
| `python benchmarks/export.py --stages 8 --holders 1 --state-mb 400 --link-mbps 1000` | 3 | 1.10 |
| `python benchmarks/export.py --stages 24 --holders 1 --state-mb 100 --link-mbps 200` | 3 | 1.20 to 1.26 |

Replay misses the target on several cores. Stages wait for each other and for the slowest core, which was 5 to 23%
slower than the mean. Tiny stages are worse: four of width 64 took 3 to 5 times the bound. The command also takes 4 to
7 s to start, which the ratios exclude. Its memory grew by 0.1% over 1,000 steps. No export was disk-bound here.
