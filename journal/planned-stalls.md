# What a reclaim and a return made steps wait for

## Problem

With 8,192 tokens every 2 s, `"auto"` and `update_delay = 1`, a planned change stalled a step for 1.5 s on 240 machines, where the target is 0.25 s.
The longest migration took 52 s, against 30 s. [Earlier work](full-size-stalls.md) had no trace of those steps. This time, a run of four stages on
44 machines recorded nearly every step of a reclaim of 8 servers, an export and the return. Its steps took 1.8 s.

## Causes and rules

| Seen | Cause | Rule |
|---|---|---|
| 2.46 s, just after the notice. Six holders computed two shards, in two steps | A leaver stayed only for listed steps. A paced job lists none between two batches, but has stored three layouts for ten holders | A leaver also stays for stored layouts, unless no step has committed for 3 s |
| 2.6 and 2.5 s on the critical path, both on a holder in its first step, at 1.9 to 2.5 times the median pass | It counted as the median, so it displaced a slower holder at once | A holder without a speed leads only if the layout needs it |
| 2.3 and 2.6 s on one server, and a copy of 27 s | That stage's slowest holder was the copy's only source. It also wrote two checkpoints and a spill in 8 s | The next three rows |
| On 240 machines, the copies of 52, 41 and 34 s began with such spills | Two of the three asked holders first spilled another pin, in 0.5 s. The learner asked again after 10 s, when they no longer had its version | It asks again after 0.5 s. Until it has a chunk, it switches to a version with more sources |
| The last three holders serve every copy and export | They are the slowest ones, and with `"auto"` they lead too | With shards, a copy first asks all holders for a pin that costs no write, and shares another learner's |
| 60% of the pinned holders wrote a checkpoint at once | That left the pin a whole interval, which is now 100 s or more | Only a checkpoint that is due within 30 s is advanced. In such a job, a pin postpones none |
| In the simulator, 5.0 s instead of 2.0 s after a notice | A slow holder moved up into a shard that was sized for the leaver | A leaver that has the time keeps its shard in the steps whose layouts counted it |

**A bug on the way.** A renewed lease counted as a new pin. With a second export and a copy, it exceeded the limit, and the export started again.
Two exports beside a saturated drain took 100, 100, 50 and 90 s in four seeds, and now take 60, 60, 50 and 50 s.

## Measured

**On 44 machines,** before the last row's rule. The old code ran once and the new code twice, with different leavers, on the same machines.

| | Old | New | New, other leavers |
|---|---|---|---|
| Longest stall of the reclaim and the export, s | 0.98 | 0.61 | 0.48 |
| Of the return, s | 0.56 | 0.40 | 0.48 |
| Longest migration, s | 35.0 | 15.9 | 23.1 |

**Each rule's own gain,** in the simulator. `python -m benchmarks.reclaim_and_return --stages 3 --seeds 3` ran with one rule disabled at a time.
It does not model the CPU time of a copy or a checkpoint.

| Disabled | Stall of the reclaim, s | Of the return, s | Longest migration, s | Checkpoints | Spills |
|---|---|---|---|---|---|
| None | 0.15, 0.20, 0.13 | 0.26, 0.24, 0.25 | 15.1, 14.6, 14.2 | 18, 17, 22 | 0, 0, 0 |
| Staying for stored layouts | 0.66, 0.67, 0.61 | 0.29, 0.25, 0.22 | 14.4, 14.5, 14.6 | 18, 17, 22 | 0, 0, 0 |
| Asking all holders | 0.16, 0.22, 0.13 | 0.37, 0.34, 0.37 | 15.2, 15.3, 15.2 | 19, 17, 22 | 12, 12, 12 |
| That, asking again and switching | 0.16, 0.22, 0.13 | 0.34, 0.30, 0.34 | 17.9, 17.2, 18.3 | 18, 18, 22 | 5, 5, 5 |
| The limit of 30 s | 0.15, 0.20, 0.13 | 0.29, 0.25, 0.34 | 20.3, 16.9, 22.4 | 26, 20, 23 | 4, 0, 2 |

The other rules need uneven servers, so their figures are the longest steps of the cases in `tests/simulation/test_new_holders.py`, which are deterministic.

| Rule | Without, s | A usual step, s | With, s |
|---|---|---|---|
| A new holder does not lead | 2.52 | 1.77 | Under 2.02 |
| A leaver keeps its shard | 5.00 | 2.03 | Under 2.28 |
| A leaver stays between two paced steps, with two fixed shards | 2.56 | 1.54 | 1.54 |

**The costs.** A drain of a running job takes up to three more steps. A third learner, or one that starts over
`max_lag_steps` later, finds all holders pinned, and makes three spill after 0.5 s. An export that outlasts a due checkpoint now causes a spill.

## Review of the earlier rules

- **The leaver's rule did nothing in a paced job with idle time,** since a leaver had no shard between two steps. It now counts the next step.
- **The heap reserve stalled a pass if the heap had transparent huge pages.** Each of its 2 MB allocations wrote a header, and so faulted in all of the
  reserve in the calling thread. With `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, 2.7 GB took 11.8 and 2.7 s. With 30 MB allocations, it took 0.56 and 0.01 s.
- Its thread seems to slow a new holder's first passes: on two of five machines, they took about twice as long from the fourth on. No commit now waits for those.
  `SCHED_IDLE` was not tried, since the thread holds a lock for which `mmap` waits, and another workload could starve it.

## Wrong guesses

- **An update that waits for a spill or a checkpoint.** None of the traces that I read has one.
- **Checkpoints.** Passes beside one took up to twice the fleet's median, but slow servers write more checkpoints. Compared with the same server's other passes,
  72 checkpoints cost a median of 5% and 0.03 s, and 0.12 s at the 90th percentile. So their rate is unchanged.
- **A rate limit for the return.** Serving under 20 MB/s slows a server's passes by 5%, and over 40 MB/s by 11%. So a limit could gain about 0.1 s, for copies of twice the length. It was not built.

## What stands in the way

**A stall of 0.25 s.** Eight holders take 1.85 s where ten take 1.65 s, so 0.2 s of every stall is the lost capacity. The four remaining steps of over 2.05 s
were on two servers. In the two that I examined, they lost 0.3 to 1.4 of their four cores to the host. One server had been moved to replace a leaver.

**1.6 TB a day.** Step records are 1.0 TB. The other 0.6 TB allow a checkpoint every 83 steps, or 11.6 s of replay at 0.14 s a step. The 30 s have 14 s for the start-up and
0.6 s for the floor. In the 24-stage job, two survivors need 8 s for the first step, which leaves 53 steps, or 1.95 TB. The run's 2.2 TB include the first checkpoint and those for pins.
The start-up has no slack: imports take 4 s, and reading the checkpoint took 1.3 to 7 s. Without Python's bytecode cache, the imports took 12.6 s here and 12 to 19 s on the
machines, and a restart then misses the 30 s. So the target needs a replay of 0.09 s a step, or a first step of 4 s.

**One holder that returns after a stage's crash.** A commit needs a second server. Each step reads and changes the whole state, so the copy and the replay cannot overlap, whichever
server replays. The failing case takes 4 + 10 + 18.5 + 1 s. Only a shorter checkpoint interval helps, and in the reference job the start-up, the copy and the first step take 31 s without any replay.

**A copy of 12 s beside steps of 25 s, with 60 s of notice.** A successor replays no faster than the job runs, so delays must absorb the copy's 12 s. The two steps before the deadline leave
8 s, and the next may take 5 s. That needs a copy that restarts at the commit, at its full rate, and delays from its first second. Today the copy keeps its older version, and starts a whole step further behind.

## Switches that discarded chunks

All figures above, and the runs on 240 machines, are of a copy that switched to a version with more sources until it had a quarter of the state. I assumed that the sources limit a copy.
On a learner's link of 0.15 Mbps, one switched four times in 50 s, gained nothing, and downloaded 2.1 states where `test_copy_that_outlasts_the_timeouts_finishes_once_or_fails_clearly` allows 2.
A copy now switches only before its first chunk. The migrations' times were not measured again.
