# Separate quorums for shards, sums and states

## Problem

With one shard, two equal votes show that two servers computed the whole step. With several, all holders apply the same
sums, so their states agree even if a sum is wrong. Two holders of different shards also have different streams, which the
old comparison would call a disagreement.

## Decision

`coordinator/shard_votes.py` needs, in each stage, `computations_per_shard` equal results for each shard, as many equal
sums for each slice that cite the agreed pieces, and two equal states that cite the agreed sums. Each shard is a chain
through the stages, found by the search that one shard uses. A worker is faulty only if its inputs are the agreed ones
and its output is not.

- A replica's holders take pieces from each other, so one wrong piece gives the whole replica another state. Their sums
  cite other pieces, so none of them is blamed. The step runs again, with a third holder for the tied shard.
- With one computation a shard, a result that another contradicts does not commit, and a single computation never blames
  a later vote. Otherwise the honest third source would be quarantined for the faulty leading one.
- The commit record has no piece digests. The leader keeps those of four steps in memory for late votes, so a new leader
  checks only the states of earlier steps.

## What failed

| First version | Found by | Now |
|---|---|---|
| A step was overdue only if a *shard* lacked votes | Seeds 1000204, 1000315, 1000173 and 1000420 never committed or took over 30 s: the third source covered the shard of a hung holder, but was no reducer | Sums count too |
| Only a tie added a holder | Seed 1000066 of `two_faults`: the faulty holder's partner hung, so there was no tie, and each rerun restarted the overdue timer | A shard or sum that a rerun leaves unconfirmed gets one too |

## Cost

A stage's votes are grouped once, and again only when they change. CPU time of the leader's handlers in the simulator, for
each 2 s step, with ten holders a stage and 36 slices. One run each, on a host with a load average of 20 to 70:

| Servers | Shards | Votes and commit | Assignments | Views | Whole leader, with the simulated network |
|---|---|---|---|---|---|
| 240 | 1 | 6 ms | 0 | 16 ms | 0.23 s |
| 240 | 4 | 27 ms | 15 ms | 23 ms | 0.26 s |
| 1,000 | 1 | 33 ms | 0 | 99 ms | 1.31 s |
| 1,000 | 4 | 271 ms | 144 ms | 177 ms | 2.30 s |

Heartbeats are the largest timed part in every row. They do not depend on shards, yet took 0.38 s and 0.52 s in the last two
rows, which shows the noise. At 1,000 servers, the leader may need a whole core; that needs a measurement on real machines.

## Found by an independent review

- With `computations_per_shard = 1`, a shard that came from a damaged state committed, although its worker's new state differed. That
  worker must now be in the state's quorum. A faulty processor still goes undetected with one computation: 3 of 322 seeds.
- A new generation during a rerun left the step on the old generation, and the job halted. A sharded step now starts again.
- After `load`, a retry accepted a global cache that the first attempt had refused.
