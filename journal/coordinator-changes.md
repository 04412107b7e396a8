# Changing the coordinators

## Problem

Every node read the coordinators from its file, so a dead host at a lost address needed a successor job. etcd's own member
changes do not suffice: the coordinators' [copies of the store](store-copies.md), batches and logs have majorities of their own,
which must hold when etcd is lost.

## Options

They were compared on paper.

| Question | Option | Why not |
|---|---|---|
| Where is the set? | In the files, with a rolling restart | Restarts 240 workers, and a stale file can form a majority |
| | In the store from the first term | A stopped fleet could no longer get new addresses from its files |
| | In the store from the first change (chosen) | |
| How do majorities intersect? | Joint consensus | A second quorum in five places, and a state to leave after a failure |
| | One coordinator a transaction, through a non-voter (chosen) | |
| How do batches and logs reach the new majority? | Wait until nobody is "refilling" | That status allows 5 s of lag, in which a removal leaves a batch on one disk |
| | Accept and archive nothing until a heartbeat shows complete disks (chosen) | |
| What is a move? | A new address for a voter | Two processes with two disks can then vote under one name |
| | A removal and an addition (chosen) | Three coordinators are briefly two |
| How does a restarted worker find the coordinators? | A file with the last set | A new format, and a worker that was down has none |
| | Coordinators contact the workers that they do not hear (chosen) | One dial a second to each absent worker, from the first change on |
| Who changes etcd? | The leader | Under a `CORRUPT` alarm there is none |
| | The command, with a temporary certificate (chosen) | |

The rule that a transaction needs every coordinator or a worker's witness did not change. A non-voter is a coordinator, so
for a promotion or a demotion, "every" covers the old and the new voters.

## What each rule gains

`tests/simulation/test_coordinator_changes.py` removes each alone.

| Without | Result |
|---|---|
| Complete disks before the voters change | An acknowledged batch is on one of two voters |
| A starting coordinator's request for heartbeats | Three removed coordinators with old disks, their old store and a stale holder of each stage elect a leader |
| Any request for heartbeats | After all three were replaced, a power loss stops the job |
| The copy for absent peers | A voter that was down while both peers were replaced never learns the set |
| A follower's announcement | A new worker whose file lacks the leader does not register |
| The version in a request | A delayed request removes the new coordinator |

## Wrong guesses

- That intersecting majorities exclude a second history. Workers stop reporting to a removed coordinator, so its start gate would
  hear only stale ones.
- That a non-voter need not be a candidate. If the store is lost, only its copy may have its own demotion, and the others wait for the newest copy.
- The first sweep failed 25 of 60 seeds, because the simulated clients kept asking a removed coordinator. Real clients watch all of them.

## Measured

`tests/provisioning/test_coordinator_change.py` adds a coordinator, removes the leader and moves a third, with etcd 3.4.23 and a
producer that submits continuously. In four runs of 123 to 151 commits on a loaded host, the longest interval between
commits was 0.45 to 0.59 s.
