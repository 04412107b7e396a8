# Batches have an origin

## Problem

`rollback --retrain` submitted a batch again as `retrain-N`, and `history carry-over` as `carried-over-KEY`. Both dropped the first sequence number, and
the first one also the producer. So `carry-over` inferred which batches a job had from bytes, names and counts: five matching passes, a search for the
originals of each retraining, and commit times for trimmed logs. Each fix added a pass. Three known bugs of that inference remained, which
repeated or omitted a batch, and a fourth was in `log resubmit`.

## Decision

A batch is `(producer, sequence, digest)` at its first acknowledgement. An import keeps that origin, and `carry-over` is a set difference: the batches that the
abandoned head has applied or queued, minus those of the job's steps after the last common one.

| Where to store it | Result |
|---|---|
| A sixth field of `BatchRecord` with a default | Failed. I expected `omit_defaults` to drop a trailing default of an array. msgspec 0.23 writes `nil`, which changes the hash of every old record |
| The origin as the record's own producer and number | Not built. The leader finds a repeated batch by searching backward for falling numbers, and the checkers rely on one step for each number |
| In the producer's name | Not built. One producer for each batch exceeds the limit of 4,096 |
| **A union in the producer's position** | Old records keep their bytes, and an old release refuses a new record instead of dropping its origin |

The batch index needs the origin too. Its blocks are at fixed offsets, so version 2 keeps the row's 40 bytes: the record hash shrinks from 16 bytes to 8, since it is compared
with one hash only, and the origin gets 6, since it is compared only among equal digests.

Equal bytes of one producer under two numbers used to match, and now do not. That is right for a producer whose batches can be equal, and repeats data for one that
sent it again under other numbers. No rule serves both, so the command names those steps.

## What stays undecidable

An earlier release's imports have no origin, and a trim without an index leaves nothing. The old code guessed, and printed a note. Now one rule refuses before anything is submitted.

My first remedy was `--on-unknown skip|submit`. A test showed it to be none: without the common step, the undecided steps include the common ones, so `submit`
repeated three batches and `skip` lost one. `--submit-unknown` therefore takes steps.

One case is decided without the operator: a batch whose number is still free, in a job whose carried-over batches are all visible, cannot be among the trimmed steps.

A batch of an earlier release that is imported now needs an origin, so that a repeat finds it. Its old name, such as `retrain-5#1`, failed: two abandoned histories
can both have that name with equal bytes from different producers, and the second counted as the first. It now gets `unknown-HASH#STEP`, from its step's record hash,
so a step that two histories share is still one batch, and two others with equal bytes are refused.

## The cursor

A producer's cursor is in the value of its last batch, and not under its own key. A transaction has up to 24 batches and 48 deletions of archived records, and a third
operation for each batch could exceed etcd's 128.

The total has no limit of its own. With three coordinators and etcd on three shared cores, one run gave these times for a batch of a tiny model, and for the first batch after
the leader was killed: 38 ms without cursors; 32 ms and 1.0 s with 256 cursors of 4 KiB; 49 ms and 1.0 s with 1,024; 102 ms and 1.7 s with 4,088, close to the limit of producers.

One invariant keeps it usable: the cursor is that of batch `last_sequence`. "Never adopt a carried-over batch's cursor" was the first plan. With free numbers kept, it
leaves a producer at the new number and the old position, so it sends every carried row again. Instead, a producer continues with the abandoned history's numbers and cursors
if its cursor equals that history's at the same number. Otherwise neither changes.

Submitting the batches of such a producer as `carried-over`, with a notice, failed: it resumes at the job's cursor, and sends their rows again. There was no notice if the job was ahead,
or if the cursors were equal after different batches. Omitting them loses the rows that the source no longer has. So they are refused like the other undecidable ones.

## Not shared

`log resubmit` uses the same selection, checks and submission, but finds what the successor has from its sequence numbers. They are exact there, and reading origins
would need the successor to commit its queue, which it cannot before `recover`. Retraining stays in the leader, which must finish it without the command.

## Size

| | Before | After |
|---|---|---|
| Lines of `client/` for selection, matching, carry-over and resubmission | 1,128 | 755 |
| Tests that are expected to fail | 4 | 0 |

## What an import submits and refuses

It refuses a snapshot from which the successor did not start, directories of [two histories](../docs/operations.md#two-histories), those of less than a
majority of the old coordinators, and directories that are damaged or lack acknowledged data. Pass all that exist, since only the newest shows
that another is an old image. `--accept-loss` continues with what is left. A repeat cannot add a damaged batch that it has passed over, and says so.
If the successor's batch schema rejects a remaining batch, the command submits none. Let the old job train on them before the export, or omit
those batches with `--accept-loss`.

Directories last written by version 0.1 do not say which queued batches were accepted, or by whom, so the command refuses a queue. So it does a trimmed log
that has lost a producer's last batch. Start the old job once with this version. If its metadata store is lost, [decide](../docs/operations.md#batches-that-no-disk-can-decide) about the queue:
the producers continue from their last logged numbers, and the queued batches that you submit get the producer `job-JOB_ID`.

| An abandoned batch whose | Is submitted as |
|---|---|
| Sequence number is free in the job | That producer's next batch, with its [cursor](../docs/api.md#python) |
| Number is taken, or that was retrained or carried over | `carried-over` |
| Producer has a cursor, and gave the job different batches | `carried-over`, if you [decide so](../docs/operations.md#batches-that-no-disk-can-decide). The producer keeps the job's cursor |

`history carry-over` and `log resubmit` refuse, and name the steps, if submitting a batch could repeat it and omitting it could lose it:

- The job has the same bytes, and an earlier release retrained, carried over or trimmed one of the two, which recorded no origin.
- The job's log is trimmed past the last common step, and no live coordinator has the [index](../docs/formats.md#trimming) of those steps.
- Version 0.1 queued the batch.
- Its producer has a cursor, and gave the two histories different batches. It continues from the job's cursor, so the job gets all data that the source
  still has. Submit only the steps whose data is gone, such as those of files that were deleted before the feed read them again.

Repeat the command with `--submit-unknown FIRST-LAST` for each range of those steps that the job lacks, or with `--submit-unknown none`. It omits the others.
The steps are numbered as in the directories, so a range needs one history at a time.
