# The protocol's terms, thresholds and special cases

[Architecture](../docs/architecture.md) explains the design. This entry has the details that only a change to the protocol code needs.

## Glossary

| Term | Meaning |
|---|---|
| step, version | Step n turns version n-1 of every stage's state into version n |
| head, tail | The last committed step; the last step with an acknowledged batch |
| retention floor | The version from which any one holder per stage can run all later steps again |
| holder, learner, spare | A worker that votes for a stage; one that is catching up; one with no stage. Holders and learners are the stage's *members* |
| pipeline replica | The holders with the same index in each stage, which take their tensors from each other. Commits wait for the first two, the *leading* ones |
| verified | A version whose digests equal the commit record's |
| durable version | A worker's newest verified version that its checkpoint and synced step records rebuild |
| base version | The version of a worker's oldest checkpoint |
| step record | A stage's inputs for one step or, with shards, its summed gradient |
| shard | A range of a step's microbatches |
| slice, piece, sum | A range of a stage's encoded gradient; one shard's slice; the sum of all shards' pieces of a slice |
| term | A counter that each new leader increments |
| incarnation | One process start of a node |
| epoch | The membership version at which a worker's incarnation was given its stage |
| generation | A counter that invalidates all uncommitted tensors and votes |
| view | The part of the leader's state that concerns one worker |
| witness | Evidence that a transaction took effect: its term and index, with the head and the tail |
| ticket | A number from the leader that identifies and orders one operator command: the Unix time in microseconds, but above the last stored ticket |
| effective holder | One whose work reaches commits, and that its peers can dial. Placement counts no others |
| pin | A lease on an immutable in-memory image of one verified version |

## State machines

Worker, coordinator and transfer logic is synchronous, and imports no asyncio, socket or PyTorch. It gets
time, randomness, messages, files and blocking work from the interfaces in `protocol/environment.py`.
Production implements them with asyncio and threads; `tests/simulation/` implements them with virtual
time, and checks the machines' invariants after every event. Messages describe state and are repeated until they take
effect, so none needs reliable delivery. `protocol/timeouts.py` has the durations that the machines share.

| Machine | In | Out |
|---|---|---|
| `worker.machine.WorkerMachine` | Messages, ticks and finished tasks | A list of actions: messages to send, and tasks for the disk or the executor |
| `coordinator.leader.term.Leader` | Heartbeats, votes, ticks and applied transactions | One proposal per transaction, and views |

Each consists of parts that write only their own fields, and have no reference to their owner.

A worker imports no PyTorch. Its child, the *template*, imports PyTorch and the model and checks the fingerprint. The
template forks an *executor* for the worker's stage, and another whenever that one crashes, hangs or is killed for memory.
The worker queues up to three calls in the executor, so that passes follow each other without a gap.
State images are shared memory, which neither side copies. A finished image is read-only in the executor, and stays
valid in the worker after the executor has died. A call that runs for 20 s, and for three times the worker's last step,
is interrupted, unless the leader sees [every holder of the stage in a slow call](../docs/operations.md#a-slow-step). One of them
then restarts once after 10 s, and the others follow if that ends its call. A load is
interrupted after 20 s. Each further attempt gets three times as long. A template that has exited, hangs or has refused
the job is replaced when an executor is needed.

## A step

1. **Accept.** The leader stores the batch on a majority of coordinators' disks, then appends a batch
   record to the metadata store, and only then acknowledges. The transaction compares the term and the tail,
   and advances the producer's sequence number. The leader pushes a batch of up to 256 KiB. Coordinators and workers
   read a larger one in paced chunks from every coordinator that has it.
2. **Compute.** Views list the next two steps. A stage runs all forward passes, the last stage computes the loss, and
   all backward passes follow. Each holder subscribes to its replica's holder in each adjacent stage. Loss and squared
   gradient norm are summed toward stage 0, and the total is passed forward.
3. **Vote.** A holder applies the update, syncs the step record, and votes with the digests of its
   parent state, its four tensor streams and its new state.
4. **Commit.** The leader commits when each stage has two equal votes from current holders, the parents
   match the previous commit, adjacent stages agree on their streams, and all agree on the total. The
   transaction compares the term, the membership version, the generation and the head.

A holder starts the next step without waiting for the commit, but applies at most one uncommitted step.
It keeps an image of its last verified version, and rolls back to it when a commit record differs from its
own result or the generation changes.

When votes disagree and no commit is possible, the leader increments the generation. Once the step commits,
a worker that gave a different output for the committed inputs is quarantined: it is replaced like a
draining worker, with no deadline. `skip-step` also increments the generation. A pause or a learning-rate
change takes effect at the first step that no view has listed. A command's receipt is stored in the transaction that
applies it, so that it takes effect [once and in order](../docs/api.md#commands).

## Data-parallel shards

With `data_parallel_size` = K, each holder computes about one of K shards, and all holders still keep the same state.
The bits depend on K, and never on who computes. One stage with K = 2:

```
              shard 0                         shard 1
 replica 0    holder ◀── pieces, then sums ──▶ holder      each adds half of the slices
 replica 1    holder ◀── pieces, then sums ──▶ holder      the second computation of everything
```

1. **Assign.** Each view names every shard's *sources*, and every slice's *reducers*. If a stage has fewer than 2K
   holders, some are also *checkers* of a second shard. A started step's assignment changes only to repair it.
2. **Compute.** A holder runs its shards one at a time, from the parent version's buffers and attributes. Each shard has
   its own streams. The holder then computes the weight gradients slice by slice, and encodes them in `gradient_bits`.
3. **Exchange.** A reducer pulls the K pieces of its slices from their [first computation](slow-servers.md), adds them in shard order and encodes the sum. Every holder
   pulls the other sums. They carry the loss, the norm, and shard 0's buffers and attributes. Adam's update of a
   slice starts when its sum arrives, and is repeated if the gradient turns out to be clipped.
4. **Vote.** A holder applies the sums and syncs them as the step record. Its vote also has the input and output digests
   of each shard and sum that it computed.
5. **Commit.** Every shard, every sum and the new state needs two equal results, from the agreed inputs. Equal states
   alone would not do, because all holders may have applied one reducer's wrong sum.

A holder that gets further work after its vote returns to the parent version, computes it and votes again. Once a step is
committed, a late holder drops its shards and only collects the sums.

## Routing around a fault

The leader is the only failure detector. Members send it a heartbeat every 0.1 s, or every 0.2 s in a job with over 120 holders
and every 0.3 s with over 240, which extends the first timeout below by as much. Between steps, an unchanged one is sent every 0.3 s.

| A holder that | Is |
|---|---|
| is not heard for 0.25 s, or longer if its heartbeats have been irregular | Marked in the next view, which repairs all broken replicas at once |
| votes more than 0.25 s after the commit | Moved behind the other replicas |
| is not heard for 1 s; for 3 s | Not live; demoted to learner |
| is more than `max_lag_steps` and 3 s behind | Demoted, if two other holders are live |
| fails every dial by its peers for 3 s | Ineffective: the stage gets a learner, and retires this holder once it has more than its target and a step has committed |
| reaches no holder of an adjacent stage for the stuck timeout (three steps, at least 4 s) | Ineffective. Its own stage relays its inputs meanwhile |
| owes a vote for half the stuck timeout, in any generations of an overdue step | Ineffective until it votes. If it also lags, it is demoted, so that it can copy |
| is one of two that differ in two runs of a step | Ineffective until one is outvoted. From the first run on, adjacent stages avoid it, which reveals their own ties |
| delays every commit for 10 s | Ineffective until it has been on time for 25 s |

The leader cannot see a broken link between two workers. So a holder probes a source that sends nothing while a tensor is
awaited. If no answer comes, or the step is overdue, it asks the other members of the
adjacent stage for their position, and changes to one that has the missing tensor, unless its source's payloads are still arriving.
Probes cause no such change in step 1, or during a busy handoff in a job without shards.
A leading holder serves the subscribers of other replicas only after it has voted.

Gaps in most holders' heartbeats, as on saturated links, extend the leader's timeouts by their median. While a step waits for a copy,
and another stage has only two holders, the leader runs that step once more. A second faulty holder is then replaced in parallel.

A job is *compute-bound* if some holder computes for 0.25 s and a quarter of a step. The leading holders then take each stream
from both leading sources, and the first copy of a payload wins. That doubles the streams' traffic. In return, a slow holder
delays only the commit, which the next step does not need until its update.

## Any one holder reaches the head

Step records hold inputs only. A worker keeps its outputs of the steps after the retention floor in memory, and
recomputes them from its checkpoint after a restart. A lagging holder gets its inputs from the outputs of the adjacent
stages, or from a step record of its own stage. Two rules keep that possible:

1. **Every holder has a checkpoint at or below the floor, and is durable at or above it.** So the floor never passes a
   holder, a learner is promoted only once the floor lies between its base and its durable version, and a checkpoint
   is replaced only by one at or below the floor. The floor stays `max_lag_steps`, but 1 to 3 s, behind the head, unless a
   learner waits for it. A holder that keeps such a learner waiting for 3 s is demoted.
2. **A holder's exit counts only once it is confirmed.** The other holders may have just crashed. A holder that restarts,
   is demoted or retires therefore bounds the floor until another member reports after that change. A retiring server
   is released, or given another stage, only after two holders have.

The records of sharded steps do not give the streams again. If a stage's survivors lack a committed step's record, and the
adjacent stages no longer have its streams, the leader orders a *rerun*: every stage returns to its checkpoint, replays its
records up to that step, and runs all shards of the later steps from the logged batches.

## Live migration

1. The [reconciler](reconciler.md) makes a spare a learner, at most one every 0.4 s in a stage with three or more live holders.
   As many learners copy at once as the stage has holders. A deferred one keeps its chunks, and also its pin if it has half of them or the head stands still.
   The learner asks holders to pin their verified version: the last three of five or more, and all if those do not answer.
   With shards, it first asks all holders for a pin that costs them no write. Until it has a quarter, it switches to a version with more sources.
2. It checks the pinned chunk digests against the commit record and pulls the chunks that it lacks, from
   all sources with that version, into memory and onto its disk. The copy resumes after a dropped link, a
   restart or a dead source.
3. After each round it compares the chunks that changed meanwhile with the step records that it would have
   to replay, and takes whichever catches up sooner.
4. The leader promotes it near the head, once a holder of each adjacent stage has answered it, or if the stage has fewer
   than two live holders. After 2 s without such an answer, the stage gets another learner.
   The leader retires a leaver between two steps, once two other live holders that are
   not draining have the head and reach the adjacent stages. Until 5 s before its deadline, a leaver stays if it is the last source of a copy or, with
   four or more holders per stage, the third holder.

A learner has one progress clock. After half its timeout, up to 64 workers dial the stage's holders: spares first, each after a sync of its disk.
After the timeout, 10 s or 2 s while commits wait, the stage gets another learner. After 60 s the learner is removed. If a stage's only holder
falls silent during a copy, its link is taken to be saturated for 10 s: it starts no step, and the copy gets the longer timeout.

Without shards, a copy reads from the holders outside the leading replicas where it can. So does an export, which pins two holders a stage. The
receiver bounds the bytes in flight by the queueing delay that it measures.
A checkpoint is written at no more than 250 MB/s while the executor is busy.

One estimate of a learner's time to the head (`protocol/catch_up.py`) chooses between step records and a copy, and
forecasts a drain. If the learner would miss a deadline or never arrive, the estimate also gives the delay that the
leader adds to each step. The order of priority is: keep the stage, then P4's 5 s, then a stall of 0.25 s, then exports.
The delay grows gradually, unless the deadline is within 20 s or all of a stage's holders leave. It exceeds 4 s only if
that stage would otherwise be lost, and then ends at the deadline at the latest.

A worker with a large state holds at most three images of it: the settled version, the next one, and one for pins
or a checkpoint. It serves further pinned versions from disk, unless it is a leading holder from which nobody reads them.
A further pin, also an export's, is granted only once the older one is on disk.
With the gradients and buffers, plan for 4 times the
stage's state in memory, and 5 times if a demoted holder starts a new copy during a pin or a checkpoint.

Export uses the same pins and the same copy, for one step on all stages. Recovery offers a replayed state
to learners, which pull it in the same way. A coordinator exports its automatic snapshots in a child process, which takes
the holders from that coordinator's copy of the store.
A [validation](../docs/predictions.md#how-it-runs) pins a step only until a second executor has copied its weights.

## Revisions

Every step's plan carries its [revision](../docs/updates.md), as a patch of the initial manifest. The leader stores a revision right after a commit, together with
a new generation, so all uncommitted steps have the newest one. A worker has one template for each revision that it needs, and moves its state to another
executor when a step has another revision. The new executor is the one that made the trial, so the switch copies and builds nothing.

A rollback is a step without passes, whose step record is the restored image. No holder can compute it, so it commits only when all holders have voted.

## Membership and leadership

The membership is one value in the metadata store. A vote counts only if its worker, incarnation and epoch
are those of a holder in the membership that the commit compares. A restarted worker registers its new
incarnation first, which makes it a learner and voids its old votes. Safety depends on no clock or lease.

The leader renews its term while it hears workers and a majority of coordinators. Another coordinator takes
over by compare-and-swap after a randomized timeout. A transaction with an unknown outcome is retried
unchanged until the store says whether it applied. Every coordinator keeps the whole log with its batches,
and a record leaves the metadata store only when a majority has it on disk.

Every coordinator also keeps a copy of the metadata store on its disk. A transaction *takes effect* when the store has
applied it, a majority of the copies has it, and either the remaining coordinators have it too or a worker has stored its
witness. Only then is it acknowledged or shown in a view. Every worker gets a new witness each second, or up to every 10 s in a fleet of over 100, each with its own phase. (Without phases, all 300 workers got it together, and a transaction had one to eight witnesses for up to 3 s.) It reports the witness to
all coordinators. A coordinator that has started neither counts nor answers until it has heard the workers and has all that
anyone witnessed. A candidate writes its copy with its term, which also rebuilds a store that was lost or rolled back.

A coordinator stores and forwards only witnesses that its copy's key verifies. A witness also names the last transaction that
a client was told of, which shows whether another history has anything to lose. If not, its coordinators take the leader's copy,
and its workers discard their witnesses.

The set of coordinators is also in the store, and applies to a coordinator as soon as its copy has it. Each transaction moves one
coordinator between absent, non-voter and voter, so old and new majorities intersect. The voters change only once a majority of
the new ones has every accepted batch and archived record. Coordinators contact the workers and peers that they do not hear.
That brings back a node with old addresses, and shows a removed coordinator with an old disk a witness that blocks it.

## Layouts, overlapped steps and views

With `data_parallel_size = "auto"`, the leader chooses the shards' count and sizes, which all stages share. The commit of a step stores that *layout*
for the first step that is not yet listed, so every leader lists the same one. A vote has the digest of its step's plan, and counts for no other.
A leaving holder stays for the stored layouts that need it. A new holder's first shard is slow, so no commit waits for it while the stage has enough others.

Forward passes of either step run first, even before calls that are already queued, and otherwise the older step's calls. A holder with several shards runs them concurrently.
Updates and votes stay in order, and at most one applied step is uncommitted.

No bit depends on this order. A skipped step, a rollback and the first step of an update overlap no predecessor, and a learner and a replay run one step at a time.
So does a holder whose executor has failed, until the failed step has committed: otherwise a bad batch would keep destroying the step before it.

A worker's *view* has what concerns it of the leader's state. After the first, the members of a stage get one shared *delta* of the
fields that changed. A delta applies only to the view that it was computed from, and a worker that has another asks for the whole view.
A heartbeat that repeats the last one only shows that its sender is live. The leader reviews all workers at once if one falls
silent or reports a fault, and otherwise at least twice a second.

A coordinator reads its workers' connections in short turns between its other work, and adds the age of what it has not yet read
to their timeouts. So a leader that is behind with them still renews its lease, and demotes nobody for its own delay.
