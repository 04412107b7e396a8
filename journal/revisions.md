# Job revisions

**Problem.** Any change to a job took a successor: new certificates, a new log and a stopped fleet. A comment in the model's
package halted the job at the next restart.

## Where the revision is stored

| Option | Why not |
|---|---|
| A record of its own in the log, and the manifest looked up by step | A trimmed log loses the record. Workers, step records, `log copy` and log replication each need a way to fetch it |
| A file for each revision beside `manifest.json`, named by digest in the plan | The same fetching, and a second thing to replicate and repair |
| The whole manifest in every plan | Several KB in every view |
| **A patch of the initial manifest in every plan** | Chosen. A changed setting or probe takes some tens of bytes, and nothing is fetched |

These were compared on paper; only the last was built. The patch is not a JSON merge patch, because `options` can hold nulls, and
model code can depend on their order.

## When it takes effect

The first plan was the first step that no view has listed, like a pause. Then up to two uncommitted steps have the old revision, the leader
assigns shards for two values of `data_parallel_size` at once, and a halted job needs a second rule.

Instead, a revision always applies from `head + 1`, with a new generation, in the transaction after a commit. That discards only the part
of the next step that overlapped the commit. It also gives the rule that makes edited installations repairable: *every step of a superseded
revision is committed*, so its digests check any code that repeats it, and its fingerprint need not match.

A voted step without passes was not needed either. An image's values have the number of the revision that last updated it. An executor that
loads another revision's image merges the new hyperparameters in memory, so nothing is copied and the parent digest stays the same.

## Once and in order

A request names its number, and the leader stores only the successor of the current one, so it needs no ticket. The client first polls without
`should_apply`. A timeout or Ctrl-C during the trial therefore cannot leave a revision that applies later.

## What failed

- Workers that refuse the job stay *retiring* while their stage has no holder, and retiring workers got no views. They never saw the
  proposal that would have repaired them.
- Switching the executor at the reload that a new generation causes looked natural. But holders outside the leading replicas are often
  one step behind then, and would build the old stage again. The executor switches when a step of another revision begins.

## Rollback

A rollback is a step without passes whose plan has the restored digests, and whose *step record is the image*. Writing, serving,
fetching and replaying that record, also after a power loss or by a learner, is then the existing code.

The design had the image staged on the holders before the record is logged. That needs a further kind of file with its own cleanup, and the steps
that train meanwhile are discarded anyway, with their batches. So the step is logged first and waits. If its client dies, a second new
generation cancels it. For that to lose nothing, the rollback takes step `head + 1`, and the queued batches are skipped after it and not before.

Two votes are not enough for this step: a third holder could not compute it, and P1 lets any one holder be the survivor. It commits when
all holders have voted and no exit is unconfirmed, and no learner before it is promoted.

The simulator found that a resume during a pending rollback was logged one step late if that rollback was then cancelled.

## Spikes

The limits could live in each stage's state, since all stages see the same total. But status must report spikes without the guard too, so the leader
needs the averages anyway. It keeps them with the commit's progress, and puts the limits in the plan. A plan must not change once a view has
listed it, so step n's limit uses the steps up to n - 2. The guard is off by default: a real surge in traffic is what a forecaster should learn.

## Special cases of updates, rollbacks and spikes

A cache is [no part of the state](../docs/models.md#rule-1-state), so it always has the new options. In the revision's first step, all stages adopt the schedule of the
last stage that trains. A parameter group takes its values from the last such stage that has one of its parameters. If the number of groups changes, a group continues the old
one with the most equal settings.

- The leader queues the `--retrain` batches from its log, as the producer `retrain-STEP`, with their [origins](../docs/operations.md#two-histories). They mix with a running feed's, and take up to half of
  the queue. The command waits until all are queued, unless the job is paused or halted, and you can interrupt that wait.
  Until then, `status` counts the remaining ones, no trim deletes them, and a further rollback skips them. The waiting command then exits with 1, and says so.
- A rollback also works in a paused job, and in one that is halted with `model_error`.
- Training [stops](../docs/performance.md#the-fleet) only while the holders load the state from memory and sync it. After 25 s, the leader cancels the rollback.
  A paused job waits for 600 s, so pause first if the disks need longer to write one state.
- The leader also cancels it if the command is silent for 10 s, if a holder gets no data from the command or its stage for 60 s, or if an update comes first.
- A holder needs memory for one more copy of its state, and a `max_disk_mb` of at least 3.2 times that state.
- A trimmed log goes back only to its base snapshot. A step before the current revision's first snapshot needs the earlier code.

The first 11 steps after the start, a rollback or an update have no limit, unless that changes only `name`, `holders_per_stage`,
`max_lag_steps`, `snapshot_interval_steps` or `log_retention_steps`. Each spike raises the average as a step at the limit would, so a lasting
rise is accepted: with a factor of 10, a hundredfold one after 8 steps.
