# Fault tests on real processes

## Problem

The simulator explores interleavings, but it replaces sockets, disks, etcd and PyTorch. Tests on real processes
have the opposite weakness: a fault at a scheduled time rarely hits the phase that it is meant for, and the test
passes without having tested anything. Nodes have no fault-injection switches. All figures are from one 32-core
host with a load average of 30 to 90 from other work.

## Hitting a phase

| Option | Result |
|---|---|
| A scenario file with a time for each event | Not used. A copy of 1.6 MB takes 0.1 s and a step 40 ms |
| Poll the status, then kill | Enough for a copy on a slow link. The first migration test assumed a catch-up phase, but the copy ended within one step and the learner was promoted 10 ms later |
| A test model that blocks while a file exists | Chosen for the forward pass, backward pass, update and catch-up. Model code is the user's, so the product needs no switch |
| Block single routes in the router | Chosen for pin requests, and for a holder that reaches only the coordinators |
| SIGSTOP for two etcd members | Chosen for a transaction in flight |

The blocked model writes its step and the address of a weight. The step replaced a 0.2 s sleep that waited for
commits in flight. The address lets a test flip a bit through `/proc/<pid>/mem`.

A full disk is a 48 MB tmpfs in the test's mount namespace. A worker frees space by deleting step records, so the
test keeps those files open. A stalled checkpoint is a file lease on its temporary name, which blocks `open`. That
does not work for step records, whose temporary name is unlinked first. Only the simulator stalls those.

## Faults found

| Symptom | Cause | Fix |
|---|---|---|
| Ten link drops of up to 4 s gave one holder two full copies | A learner took 2.5 s without input as proof that its step records were gone. That time had run during the drop | It copies only when sources answer for 1 s that they lack the record. No copy in the same test |
| With two holders and one cut off from its neighbors, commits stopped for 5 s again after 25 s | The cut-off holder followed the head through step records, so it did not look behind, and the trim retired a working holder | A trim to two holders keeps the head's voters. One stall of 5.6 s |
| A copy at 0.15 Mbit/s discarded 57 s of progress, and received 2.2 times the state | One read from the only source of its version timed out, and after 1 s the learner took another holder's newer pin | It waits 10 s while that source is live, unless commits wait for the copy |
| A flipped bit in `owner.json` was not reported | The file was rewritten silently | It is an incident |

The second passed its test at first: each stall was within the 30 s. It showed only in the leader's log. The
first stricter assertion also passed without the fix, since it counted the stalls of two phases together.

Two behaviors remain, and break no promise. A leader that is cut off from all workers reports a halt for up to
3 s, until it yields. A worker takes a tensor from any worker of the job, so a malformed one fails the step once
and shows as a `model_error` halt for 0.1 s.

## Wrong guesses in the tests

- The copy that should outlast the record retention did not. With two holders the leader delays steps by up to
  1 s to help the learner, so 95 s gave 166 steps instead of 475. The test now has four holders. It then failed
  once at a load average of 175, when the learner was not promoted within 30 s of its copy.
- "Promoted, but the leaver is not yet released" is not a phase when commits are stopped: one transaction does
  both. The test crashes a node between the promotion and the new holder's first vote instead.

## The soak

Replaying from step 0 for each of 50 exports would take 25 passes over a log of 24,000 steps. The checker
continues from an earlier replay's full state, and replays only the last step from 0.

A 2-minute run reported growing disks, from 4 to 9 MB per holder. That is the 8 MB budget of step records, which
fills in about 70 s, so the early window of a full run starts at 9 minutes. etcd keeps 100,000 Raft entries in
memory by default, which an hour does not reach, so `livestage init` sets 5,000.

With "auto" shards, 12 holders and 8 microbatches, a step took 0.6 s of CPU, so a period of 0.15 s fell behind on 4 cores.
The soak has 4 microbatches and 0.2 s. With retention, the log grows until step 3,000, so the windows now start there.
The checker needs every step, and reads them from the last backup. A first count of returns missed a reclaimed server
that another event had killed and started.
