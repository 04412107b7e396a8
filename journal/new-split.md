# A new split of a running job

**Problem.** Another `stage_count`, or one more layer, needed a successor job: new certificates, a new log, step 0, and a stop of every process.
The options below were compared on paper; only the chosen ones were built.

## The step

| Option | Verdict |
|---|---|
| Switch the manifest, and then seed the empty stages as `recover` does | A failure after the switch halts the job until an operator returns |
| Convert an older version without a pause, and retrain the batches since, as a rollback does | The log has those batches twice, and the fleet must catch up with them while the queue grows |
| No step: a version has one set of digests for each split | Every reader of the log has to know which set a version means |
| **A step without rows, whose commit record has the new stages' digests** | Chosen. Two servers for each stage have synced its image before the commit, as for any step |

The attempt exists only in the leader's memory. The queue holds an empty batch, which any holder runs as a skipped step once a view lists it. So no failure needs a cleanup that could itself fail.
The commit ends the leader's term, since its parts have one entry for each old stage, and the next term starts as after a restart of every holder.

The plan was one kind of step for a rollback, a [restore](backups.md) and a split. A restore needs no step. A rollback's record has the old stages' digests of an earlier version, and its holders keep their stages, so the two share only the transfer of images.

## The conversion

It is a successor's: a full-state export, from which each new stage takes its tensors by name. That code already handled tied weights, optimizer groups and attributes, and a replay calls it too.
The command converts once before the pause, so an error in the model costs no pause, and the workers' trial has started their templates.

`python -m benchmarks.new_split` ran once, with 4.5 GB of state. Six workers and the command shared four cores of an overloaded host, without link limits.

| Stages | A new stage | Pause | Whole command |
|---|---|---|---|
| 2 to 3 | 1.49 GB | 43.7 s | 124 s |
| 3 to 2 | 2.23 GB | 59.6 s | 131 s |
| 2 to 3 | 1.49 GB | 51.6 s | 127 s |

**What stands in the way.** The state passes through the command's host, once in and twice out. For 24 stages of 1.5 GB that is 87 s on a 10 Gbps link alone, which was computed and not measured.
Workers would have to convert, each reading its tensors from the old stages' holders. That gives up the rule that a worker reads only its own stage, and a 1 Gbps link needs 12 s for each pass of one stage.

## What failed

- An executor's template ends with the thread that started it. The first converter started it in a pool's thread, and lost it between the two conversions.
- Message bounds clamped the 62-bit attempt ID in a worker's report, so no image ever counted as synced.
- A worker compared `max_disk_mb` only with the first manifest, so nothing refused a split into larger stages.

## In the simulator

The first release of splits had no simulated runs, and [lost a stage](bugs/restart-after-split-loses-stage.md) in the milliseconds after the commit. Random faults rarely land there,
so the profiles `splits`, `joins` and `backups` draw a phase and a victim for each command, and half of their runs add the other faults. With that fix removed, 6 of the first 60 seeds of `splits` violate P1.
The checker counts the disks with each new stage until the next commit, so it also sees the loss of one of the two copies.

A backup runs the real `create_backup`, whose client blocks by running the scheduler. A port to callbacks would have tested the port. No restore is simulated, since its installation is in the HTTP API.
