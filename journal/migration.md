# How a learner catches up, and what a holder writes

The tables and commands are in [measurements-migration.md](measurements-migration.md). The alternatives are in
`benchmarks/migration/forms.py`. Figures are medians of three runs at scale 1:100 unless stated.

## Chunks or step records

**Problem.** A copy takes six paced steps at 1 Gbps, and the state changes meanwhile.

| Seconds to promotion | Stop and copy | Dirty chunks | Step records | Choice per round (chosen) |
|---|---|---|---|---|
| Dense, 1 Gbps, paced | 13.0, stall 11.6 | Not within 75 s | 17.0 | 16.1 |
| Dense, 1 Gbps, saturated | 13.5, stall 13.2 | Not within 75 s | 44.1 | 38.5 |
| Dense, 10 Gbps, paced | 1.5 | 1.4 | 1.5 | 1.5 |
| Dense, 10 Gbps, saturated | 1.6, stall 1.6 | Never: 16 times the state | 3.4 | 3.2 |
| Frozen, 1 Gbps, paced | 13.0, stall 11.5 | 15.0 | 16.9 | 15.0 |
| Frozen, 1 Gbps, saturated | 13.5, stall 13.1 | 17.2 | 39.6 | 17.4 |
| Frozen, 10 Gbps, saturated | 1.5, stall 1.3 | 1.5 | 2.7 | 1.5 |

Stop-and-copy broke P4 in all 12 runs at 1 Gbps. Dirty chunks fail on a dense state whenever a round outlasts
two steps, and the leader's throttle then only adds stalls, of up to 2.2 s. On the frozen model the second
round had 28 of 458 chunks and ended the copy. On the dense model the choice is the same code path as step
records, so the difference between those columns is noise.

At 10 Gbps and one step per 2 s, a copy fits between two steps, and every form is equally good.

## A copy that outlasts the step records

**Problem.** When the sources had pruned the records after the copied version, the learner started another
full round, up to 16 times, and then a new copy. Simulator seed 22229 showed it, but there the cause was the
simulator's scaled-down retention. Sources keep four times the state in records for a learner, so a real
learner needs a link slower than a quarter of the record rate, a small `max_disk_mb`, or a long fault.

| Option | Result in `tests/simulation/test_migration.py` |
|---|---|
| Repeat until the leader counts 8 copies | 9 full rounds, incident after 56 s |
| Keep records without a limit | Not built: a learner that slow never replays them, and the sources' disks fill |
| Stop after two outdated copies (chosen) | 2 full rounds, `copy_abandoned` in the worker's log, incident after 75 s |

The second copy is for a fault that has ended. The incident comes from the leader's timeout for an idle
learner, so its text does not have the cause. The limit does not apply while the stage has fewer than two live
holders: the head stands still then, and any copy converges.

Two related faults were found by reading, and not measured. One source without the records, such as a holder
that had just joined, caused a full round although another source had them. And the limit of 4,096 record
files applied to learners too, which a job with short steps reaches in one copy.

## Disk bytes

Step records are float32 inputs that P1 needs before each vote: 32 MB per step, or 1.4 TB per day. The rest is
checkpoints. Single runs at 1.5 GB, with up to 1.5 s of compute per step, depending on the host load:

| Change | Before | After |
|---|---|---|
| Frozen model: overwrite the pruned checkpoint's changed chunks | 1,507 MB per checkpoint | 3.2 MB |
| Dense model: subtract the retention lag from the interval | Restart in 42 s, 248 MB per step | 30.1 s, 243 MB at a lower host load |
| No checkpoint for compute time while commits wait for the learner | 30.1 s, two holders wrote during their replay | 25.9 s from the last start on a quiet host; 35.6 s from the first, which the checker reports as P4 |

A chain of delta files would save the second file, but needs a new format, compaction, and a longer load.
Overwriting keeps every checkpoint a whole file. Each chunk that stays is read and hashed, so that damage does
not pass from one checkpoint to the next. That read goes through the page cache.

**Wrong guess.** I set out to lengthen the interval of 12 s of compute, and found it too long. A restart
cannot use a checkpoint until the retention floor has passed it, so it repeats the interval and up to four more
steps. With six holders replaying at once, those steps also took twice as long as live ones. A dense restart
took 42 s and a frozen one 30.5 s, and both broke P4. The interval now subtracts the lag, which leaves jobs with
0.5 s of compute per step unchanged and costs slower ones more writes.
Each restart ran once, under a different host load, so the gains are indicative. The frozen one was not repeated.

A dense stage with over 1 s of compute per step therefore writes 8 TB a day or more. Holders cannot take turns
with longer intervals, because any one of them may be the survivor that has to restart within 30 s.
