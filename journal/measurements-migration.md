# Measurements: copy strategies, pacing, sources and holder counts

These are the complete tables, with the runs of older commits. [The manual](../docs/performance.md) has the figures that users need.

```sh
python -m benchmarks.migration run strategy pacing delay sources holders --parallel 12 --output /dev/shm/results
python -m benchmarks.migration report /dev/shm/results
```

This takes about 25 minutes on 10 cores. Each run has three stages of two holders, a spare and one
coordinator on SQLite, in network namespaces, with disks on a tmpfs. State (1.5 GB), activations (16 MB) and
links are scaled 1:100. A holder of the middle stage leaves with 75 s of notice. A *paced* job has a step
every 2 s, and a *saturated* one is never idle. Every run is checked against P1 to P6, and its replay matched.

Cells give the median of three alternating runs, and the worst in parentheses. The figures are from commit
`39cf15a`, on one 8-core AMD EPYC virtual machine per table, with four to seven runs at a time. Undisturbed runs
stalled for up to 0.16 s. At 10 Gbps a saturated job is CPU-bound, and its goodput is mostly noise.

## Strategy

| Form | Behavior |
|---|---|
| `stop-and-copy` | Training pauses until the learner is promoted |
| `dirty-chunks` | Rounds of changed chunks, until one ends within two steps of the head |
| `step-records` | One round, then replay |
| `product` | Chooses after each round |

The wire time of the state is 12.6 s at 1 Gbps. With the step records of a paced job, the bound is 14.5 s.
A dense step changes every chunk. A step of the frozen model changes 6% of them.

| Model | Gbps | Load | Form | Migration, s | Stall, s | Goodput, % | Sent / state | Rounds | Failures |
|---|---|---|---|---|---|---|---|---|---|
| dense | 1 | paced | stop-and-copy | 13.0 (13.1) | 11.49 (11.79) | 88 | 0.99 | 1 | P4 (3) |
| dense | 1 | paced | dirty-chunks | 78.0 | 0.22 (0.27) | 100 | 5.48 (5.55) | 6 (7) | not completed (3) |
| dense | 1 | paced | step-records | 17.0 | 0.16 (0.21) | 100 | 1.17 (1.18) | 1 |  |
| dense | 1 | paced | product | 16.9 (17.2) | 0.14 | 100 | 1.17 (1.18) | 1 |  |
| dense | 1 | saturated | stop-and-copy | 13.5 | 13.05 (13.10) | 5 | 1.02 (1.03) | 1 | P4 (3) |
| dense | 1 | saturated | dirty-chunks | 79.1 (79.8) | 2.16 (2.17) | 52 (49) | 5.42 (5.47) | 7 | not completed (3) |
| dense | 1 | saturated | step-records | 37.5 (44.0) | 0.35 (0.43) | 71 | 2.53 (2.80) | 1 |  |
| dense | 1 | saturated | product | 42.3 (44.9) | 0.31 (0.35) | 75 (72) | 2.76 (2.88) | 1 |  |
| dense | 10 | paced | stop-and-copy | 1.4 (1.5) | 0.01 | 100 | 0.99 | 1 |  |
| dense | 10 | paced | dirty-chunks | 1.5 (1.6) | 0.06 (0.21) | 100 | 0.99 | 1 |  |
| dense | 10 | paced | step-records | 1.5 (1.6) | 0.08 (0.11) | 100 | 0.99 | 1 |  |
| dense | 10 | paced | product | 1.4 (1.5) | 0.07 (0.09) | 100 | 0.99 | 1 |  |
| dense | 10 | saturated | stop-and-copy | 1.5 (1.6) | 1.45 | 31 (28) | 1.04 | 1 |  |
| dense | 10 | saturated | dirty-chunks | 16.0 (18.7) | 0.52 (0.55) | 62 (61) | 11.98 (13.99) | 12 (14) |  |
| dense | 10 | saturated | step-records | 2.9 (3.4) | 0.08 | 87 (86) | 1.27 (1.36) | 1 |  |
| dense | 10 | saturated | product | 3.0 (3.2) | 0.05 (0.12) | 126 (107) | 1.32 (1.40) | 1 |  |
| frozen | 1 | paced | stop-and-copy | 13.0 | 11.23 (11.46) | 88 (75) | 1.00 | 1 | P4 (3) |
| frozen | 1 | paced | dirty-chunks | 15.0 (15.2) | 0.17 (0.18) | 100 | 1.06 | 2 |  |
| frozen | 1 | paced | step-records | 16.7 (16.9) | 0.14 (0.16) | 100 | 1.18 | 1 |  |
| frozen | 1 | paced | product | 15.0 (15.2) | 0.19 (0.20) | 100 | 1.06 | 2 |  |
| frozen | 1 | saturated | stop-and-copy | 13.4 (13.5) | 12.87 (12.93) | 7 (6) | 1.03 | 1 | P4 (3) |
| frozen | 1 | saturated | dirty-chunks | 17.0 (17.1) | 0.25 (0.39) | 70 (68) | 1.13 | 2 |  |
| frozen | 1 | saturated | step-records | 38.5 (39.7) | 0.21 (0.32) | 73 (72) | 2.60 (2.64) | 1 |  |
| frozen | 1 | saturated | product | 17.2 (17.6) | 0.23 (0.27) | 73 | 1.11 (1.13) | 2 |  |
| frozen | 10 | paced | stop-and-copy | 1.4 (1.5) | 0.00 (0.04) | 100 | 1.00 | 1 |  |
| frozen | 10 | paced | dirty-chunks | 1.4 | 0.02 (0.07) | 100 | 1.00 | 1 |  |
| frozen | 10 | paced | step-records | 1.4 (1.5) | 0.05 | 100 | 1.00 | 1 |  |
| frozen | 10 | paced | product | 1.6 | 0.21 (0.24) | 100 | 1.00 | 1 |  |
| frozen | 10 | saturated | stop-and-copy | 1.6 | 1.33 (1.38) | 43 (36) | 1.04 | 1 |  |
| frozen | 10 | saturated | dirty-chunks | 1.5 (1.8) | 0.10 | 96 (94) | 1.06 | 2 |  |
| frozen | 10 | saturated | step-records | 2.9 | 0.07 (0.08) | 91 (87) | 1.34 | 1 |  |
| frozen | 10 | saturated | product | 1.5 (1.7) | 0.11 (0.19) | 102 (59) | 1.06 | 2 |  |

## Pacing

The model is dense. `unpaced` requests everything at once. `fixed-rate` reads at 0.5 Gbps. The `reno` rows use
that congestion control and a queue of 500 ms, instead of BBR and 50 ms. The median stall is over the run's steps.

| Gbps | Load | TCP | Form | Migration, s | Stall, s | Median stall, s | Goodput, % | Sent / state | Failures |
|---|---|---|---|---|---|---|---|---|---|
| 1 | paced | bbr | undisturbed | 0.0 | 0.03 (0.04) | 0.00 | 100 | 0.00 |  |
| 1 | paced | bbr | unpaced | 17.4 (17.5) | 0.18 (0.23) | 0.12 (0.13) | 100 | 1.17 (1.19) |  |
| 1 | paced | bbr | fixed-rate | 32.1 (32.2) | 0.13 (0.15) | 0.09 | 100 | 1.32 |  |
| 1 | paced | bbr | product | 16.8 (17.0) | 0.14 (0.18) | 0.10 (0.11) | 100 | 1.17 |  |
| 1 | saturated | bbr | undisturbed | 0.0 | 0.07 (0.09) | 0.00 (0.01) | 100 (95) | 0.00 |  |
| 1 | saturated | bbr | unpaced | 44.7 (47.2) | 0.60 (0.62) | 0.17 (0.19) | 63 (61) | 2.50 (2.67) |  |
| 1 | saturated | bbr | fixed-rate | 65.7 (66.7) | 1.33 (1.59) | 0.37 (0.39) | 49 (45) | 2.72 (2.76) |  |
| 1 | saturated | bbr | product | 45.4 (45.5) | 0.28 (0.32) | 0.11 (0.13) | 77 (72) | 2.91 (2.93) |  |
| 10 | paced | bbr | undisturbed | 0.0 | 0.05 (0.11) | 0.00 | 100 | 0.00 |  |
| 10 | paced | bbr | unpaced | 1.5 (1.6) | 0.08 (0.19) | 0.00 (0.12) | 100 | 0.99 |  |
| 10 | paced | bbr | fixed-rate | 31.9 (32.5) | 0.17 | 0.03 | 100 | 1.32 (1.34) |  |
| 10 | paced | bbr | product | 1.5 | 0.10 (0.11) | 0.06 | 100 | 0.99 |  |
| 10 | saturated | bbr | undisturbed | 0.0 | 0.13 (0.16) | 0.00 | 97 (86) | 0.00 |  |
| 10 | saturated | bbr | unpaced | 3.1 (3.2) | 0.09 (0.28) | 0.00 (0.01) | 93 (83) | 1.27 |  |
| 10 | saturated | bbr | fixed-rate | 72.2 (72.7) | 2.11 (2.12) | 0.12 (0.16) | 22 (21) | 2.99 (3.01) |  |
| 10 | saturated | bbr | product | 3.4 (4.1) | 0.17 (0.34) | 0.06 (0.07) | 68 (62) | 1.27 (1.36) |  |
| 1 | paced | reno | undisturbed | 0.0 | 0.01 | 0.00 | 100 | 0.00 |  |
| 1 | paced | reno | unpaced | 17.3 | 0.20 (0.22) | 0.18 (0.19) | 100 | 1.17 |  |
| 1 | paced | reno | product | 16.1 (16.2) | 0.14 (0.16) | 0.11 (0.13) | 100 | 1.15 |  |

The product aims at 12 ms of queueing delay, and at 35 ms when commits wait for the copy or new step records
exceed 35% of the download. Fixed targets at 1 Gbps:

| Load | Form | Migration, s | Stall, s | Median stall, s | Goodput, % | Sent / state |
|---|---|---|---|---|---|---|
| paced | delay-3ms | 17.6 (17.7) | 0.05 (0.17) | 0.03 | 100 | 1.17 |
| paced | delay-12ms | 16.7 (17.0) | 0.12 (0.13) | 0.09 (0.11) | 100 | 1.17 |
| paced | delay-35ms | 16.0 | 0.16 (0.18) | 0.11 | 100 | 1.15 |
| paced | delay-70ms | 15.8 (16.0) | 0.17 (0.18) | 0.10 (0.12) | 100 | 1.15 |
| paced | product | 17.0 (17.2) | 0.09 (0.12) | 0.05 (0.08) | 100 | 1.17 |
| saturated | delay-3ms | 67.4 (67.5) | 0.61 (0.67) | 0.30 (0.32) | 55 (54) | 3.21 |
| saturated | delay-12ms | 64.1 (65.0) | 0.40 | 0.24 | 60 | 3.29 (3.34) |
| saturated | delay-35ms | 47.7 (48.4) | 0.24 (0.39) | 0.12 (0.13) | 73 (72) | 3.02 (3.06) |
| saturated | delay-70ms | 45.3 (51.8) | 0.24 (0.42) | 0.14 | 72 (71) | 2.90 (3.27) |
| saturated | product | 47.9 (53.1) | 0.22 (0.27) | 0.13 (0.14) | 72 (71) | 3.03 (3.29) |

## Sources

The job is dense and paced, and the sources have 1 Gbps. With two holders the product reads from both. With
five it leaves out the first two pipeline replicas, and `all-sources` does not.

| Learner, Gbps | Holders | Form | Migration, s | Stall, s | Median stall, s | Goodput, % | Sent / state |
|---|---|---|---|---|---|---|---|
| 1 | 2 | one-source | 17.5 (17.6) | 0.08 (0.12) | 0.05 (0.10) | 100 | 1.17 |
| 1 | 2 | product | 16.4 (16.8) | 0.11 (0.12) | 0.08 (0.09) | 100 | 1.15 (1.17) |
| 10 | 2 | one-source | 17.5 (17.6) | 0.08 (0.14) | 0.05 (0.11) | 100 | 1.17 |
| 10 | 2 | product | 8.0 (8.1) | 0.20 (0.22) | 0.09 (0.11) | 100 | 1.07 |
| 1 | 5 | one-source | 21.6 (21.8) | 0.05 (0.07) | 0.00 (0.01) | 100 | 1.21 |
| 1 | 5 | all-sources | 16.2 (16.6) | 0.06 (0.11) | 0.03 (0.06) | 100 | 1.15 (1.17) |
| 1 | 5 | product | 17.1 (17.4) | 0.09 (0.13) | 0.02 (0.03) | 100 | 1.17 |
| 10 | 5 | one-source | 21.5 (21.7) | 0.12 (0.13) | 0.00 (0.01) | 100 | 1.21 |
| 10 | 5 | all-sources | 4.1 | 0.12 (0.13) | 0.07 | 100 | 1.03 |
| 10 | 5 | product | 9.1 | 0.13 (0.14) | 0.02 | 100 | 1.09 |

## Holder count

CPU time and sent bytes are per holder and step, at scale 1:100, so a stage's cost is that times its holders.
So are its disk writes. With five holders, a killed one is not replaced for 60 s.

| Holders | Event | Form | Stall, s | CPU, ms | Network, kB |
|---|---|---|---|---|---|
| 2 | leave | product | 0.09 (0.11) | 173 (182) | 563 (565) |
| 3 | leave | product | 0.39 (0.40) | 144 (147) | 465 |
| 5 | leave | product | 0.17 (0.19) | 121 (125) | 369 (372) |
| 2 | kill | product | 14.40 | 132 (133) | 533 (535) |
| 3 | kill | product | 0.41 (0.42) | 105 (116) | 325 (326) |
| 5 | kill | product | 0.04 (0.06) | 92 (95) | 263 (264) |
| 2 | leave | undisturbed | 0.01 (0.02) | 78 (84) | 235 (237) |
| 3 | leave | undisturbed | 0.01 (0.03) | 79 (84) | 237 (238) |
| 5 | leave | undisturbed | 0.01 (0.06) | 83 (87) | 237 (239) |

The exact probability of each outcome when random servers of 240 crash at once, with 24 stages
(`python -m benchmarks.migration risk`). A stage with one holder stops commits for one copy. A stage with
none halts the job.

| Some stage keeps | Holders | 2 crash | 5 crash | 10 crash | 20 crash | 40 crash |
| --- | --- | --- | --- | --- | --- | --- |
| fewer than two | 2 | 36.1% | 67.6% | 89.8% | 99.1% | 100% |
| fewer than two | 3 | 0.251% | 2.48% | 10.7% | 37.9% | 85.9% |
| fewer than two | 4 | 0% | 0.0419% | 0.495% | 4.49% | 31.8% |
| fewer than two | 5 | 0% | 0.000444% | 0.0183% | 0.408% | 6.97% |
| none | 2 | 0.0837% | 0.836% | 3.72% | 14.9% | 49.4% |
| none | 3 | 0% | 0.0105% | 0.127% | 1.2% | 10% |
| none | 4 | 0% | 8.9e-05% | 0.00374% | 0.0862% | 1.62% |
| none | 5 | 0% | 3.77e-07% | 9.5e-05% | 0.00585% | 0.248% |

## Disk writes and restart at full size

```sh
python -m benchmarks.migration run disk --runs 1 --parallel 1 --output /var/tmp/results   # 50 GB of memory
```

A middle stage writes a step record of 32 MB per step, and a checkpoint after 3 GB of records, or once a restart would
exceed [`restart_time_s`](../docs/configuration.md#a-worker): by default after about 11 to 14 s of compute. A checkpoint of a mostly frozen
state writes only its changed chunks, from the third one after a start on, and keeps two files on the disk.
A day has 43,200 steps.

| Model | Compute per step | Steps per checkpoint | MB per step | TB per holder and day | Source |
|---|---|---|---|---|---|
| Dense | 0.1 s | 94 | 48 | 2.1 | Calculated |
| Dense | 0.5 s | 24 | 95 | 4.1 | Calculated |
| Dense | 1.0 s | 10 | 182 | 7.9 | Calculated |
| Dense | under 1 s | 12 | 158 | 6.8 | One run, commit `42e480c` |
| Frozen, 0.2% of the chunks change | about 1.4 s | 9 | 35 | 1.5 | One run, commit `e1cab75` |

The same run crashes and restarts all six holders, which share one host and its disk. The next commit came 25.9 s
after the last of them started. Two started 10 s late, so the checker counted 35.6 s from the first start and
reported P4. Neither figure
includes Python's start-up. [Guarantees](../docs/guarantees.md) has cold restarts.
