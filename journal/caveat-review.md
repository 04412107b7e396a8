# Review of the caveats

A model that wrote none of livestage reread the manual's warnings and the journal's open items. A caveat could stay
only if it gives no wrong result, data loss or leak under the defaults.

## A copy that raced with a promotion

A learner reports version 3 and is promoted on that report. Before the view arrives, its copy of version 4 replaces
its checkpoint. If it and an adjacent holder at version 3 are then the only survivors, nobody can recompute the inputs
of step 4. A directed test reproduced that with a delayed view, and with a delayed heartbeat: no commit followed in
30 s. The earlier note knew only the first.

| Option | Result |
|---|---|
| Keep the old checkpoint until the next view | Not built. A restart drops a checkpoint that no step records connect to the newer one, so the new file's rename is already the loss |
| Wait until the retention floor passes the old version | Not built. It needs no message, but the floor stands still while commits wait for this learner |
| The leader grants and withdraws a permission | Not built. The withdrawal adds a round trip to the promotion |
| The learner reports the copy's version as its base version, and the leader acknowledges the highest that it has seen | Chosen. The value only rises, so the order of heartbeats does not matter |

The leader acknowledges at the start of a membership pass, when no promotion is in flight. The wait overlaps the
download, and a learner without a checkpoint does not wait. With a copy of a few kB, which hides none of it, an old
disk's return took 0.39 s instead of 0.14 s (medians of 20 simulated seeds; at most 0.47 s and 0.16 s).

## Batches of a job that cannot continue

After a lost store, the acknowledged batches stayed in `pending/`. The same held after a `model_error` in the code,
where the queue can never drain. `livestage log resubmit` now passes them to the successor, under one producer name,
which makes a repeat harmless.

Rebuilding the store from the logs was rejected: `pending/` has no producer or sequence number, and the logs have no
membership or revoked names. For the same reason the files do not say which of two batches for one step was
acknowledged, and both can be on a majority. The command refuses and names them. It can also include a last batch whose
producer got no answer.

## An etcd member with an empty disk

The systemd unit checked only that the data directory exists, so it also started a member whose directory had been
emptied. A start by hand and `benchmarks.machines` had no check.

A wrapper command would not have guarded a start by hand. The [earlier review](dependency-review.md) rejected
`initial-cluster-state: existing`, since an empty member then joins under its old identity. With an `initial-cluster`
that names only the member itself, it has nobody to ask and exits, and a member with data ignores both keys. So
`etcd.yaml` cannot create a member, and two other files do that once. This ran on 3.4.23 only. A member that is restored
from an old disk image is still not detected.

The test of the manual, with this runbook, was skipped wherever `etcdctl` was missing, and `make test` did not install it.

## The base snapshot

It replaces the trimmed steps, but nothing read it before a replay, and an empty coordinator copied a peer's
unchecked, always from the same peer. So one damaged file could become two.

A file of chunk digests would allow repair by chunks, but is a new stored format. The scrub instead runs the check of a
trim, on a lane of its own, and compares the result with the commit record. A repair copies the whole file, checks it,
and tries the next peer if it is damaged. The check needs memory for one stage and is not paced within a pass. It was
not timed on a large snapshot.

## A single coordinator's entry header

`cluster up` has one coordinator by default. One flipped bit in the last entry's header made the next start truncate
that entry, with its intact batch. In an earlier header, it hid the rest of the segment. The coordinator now tries the
header's 480 bits against its 128-bit checksum. Wider damage needs a peer, as damage to a batch does.

## The incident of an abandoned copy

It said only that the migration made no progress. The learner now reports that it gave up, and the incident says that
its copies outlasted the step records.

## Two failures of the fault tests

| Symptom | Cause | Fix |
|---|---|---|
| A bit flipped during a backward pass gave a quarantine, but no corruption incident | Only the rollback would have found it, and the release ended the session 32 ms after the mismatch | The worker reports a wrong gradient at once, by the rule that the leader uses |
| `livestage recover` printed its result and then crashed, once | The kernel logged a null lock in `pthread_rwlock_rdlock` on a secondary thread. Probably a thread that watched a coordinator used OpenSSL after its exit handler. 12 more runs did not reproduce it | `Client.close` aborts and joins those threads |

## Left as it is

| Caveat | Why |
|---|---|
| Any worker's certificate reads every stage and batch | Only fleet members have one. A worker can get a stage assigned by what its heartbeats claim, so a check of the role would stop no holder of a key. It would make a source with a lagging view refuse a learner |
| A leader that is cut off from the workers reports a halt for about 3 s | Followers hear a worker once a second and count it for 2.5 s, so until then this looks like a crash of all workers. Hiding it would delay the report of a real halt |
| A command that the network holds for seconds can apply after a later one | Its caller was told that it may have applied, and the log records it. Excluding it needs a version in each command |

## Changed fault tests

No change from `bb498ba` to `4d31dde` made a test less strict.

| Change | Finding |
|---|---|
| A leaver stays for one more commit after a neighbor's restart | Stricter. Moving the limit by a step either way, or removing the rule for a stage without holders, fails one case each |
| A release needs two holders at the head | Stricter. Removing the version check fails two cases |
| The three survivor scenarios for role changes | Each fails without its rules. Promotion during a copy had no unit test, and has one now |
| The limits for a recovery, for exports and for the leak check | All three became shorter |
| The F1 message; the simulator's recovery source; `estimate_fleet` | An exact text; the product's own code; one more assertion |
