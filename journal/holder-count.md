# How many holders a stage has

The tables and commands are in [measurements-migration.md](measurements-migration.md).

## Problem

Every holder repeats its stage's compute, traffic and disk writes. Commits need two.

| Holders | 2 | 3 | 5 (chosen) |
|---|---|---|---|
| Stall after a crash, s: median and worst of three runs | 14.5, 14.6 | 0.35, 0.35 | 0.17, 0.22 |
| Stall during a leave, s | 0.24, 0.28 | 0.32, 0.44 | 0.05, 0.33 |
| Stall of an undisturbed run on the same loaded host, s | 0.03, 0.15 | 0.03, 0.19 | 0.12, 0.23 |
| 40 of 240 servers crash: commits stop for a copy | 100% | 86% | 7.0% |
| 40 of 240 servers crash: a stage is lost | 49% | 10% | 0.25% |
| 10 of 240 servers crash: commits stop for a copy | 90% | 11% | 0.018% |
| CPU per stage and step at scale 1:100, ms | 148 | 234 | 385 |
| Bytes sent per stage and step at scale 1:100, kB | 468 | 699 | 1,165 |
| Disk writes per stage and day at 0.5 s of compute per step, TB, calculated | 8.2 | 12.3 | 20.4 |
| Servers for 24 stages | 48 | 72 | 120 |

The probabilities are exact counts over random sets of servers (`benchmarks/migration/risk.py`). They agree
with the starting design's figures. A zone outage is less harmful than a random set, since placement spreads a
stage over zones. CPU and traffic are the undisturbed runs' figures per holder, times the holders. The bytes
are the mean over three stages, two of which have one neighbor.

## Choice

The cost per server does not depend on the count: 74 to 78 ms and 233 to 234 kB per step. More holders use
servers that would otherwise be spares, and their power and SSD endurance.

With two holders every crash stops training for a whole copy. Three hide one crash, but a copy then reads from
the replicas that commits wait for, and a leave stalled no less than with two. Five keep two replicas free of
copies, and make the loss of a stage in a reclaim without notice 40 times less likely than three. Four was
calculated and not run: 32% and 1.6% for 40 crashes. A fleet whose SSD wear matters more than a stall of
14 s in a mass crash can set `holders_per_stage = 3`.
