# Assigning shards, and placing their holders

## Problem

With four shards, commits wait for eight holders of each stage, not two. A stage with seven makes every step slower, and
restarting a shard costs its whole time. Under a backlog, steps overlap, so there is no gap in which a holder could leave.

## Decisions

- **A holder's slot is its stored replica index.** A new leader derives the same assignment without a new field in the
  heartbeat. It differs only if the slots changed during the listed steps.
- **Repairs only add.** An unresponsive holder stays in its groups, and workers skip it, so nobody changes position. If it
  returns, the planned assignment returns too, so a false alarm costs no second shard.
- **One way out.** A leaver, a surplus holder and a server that moves all get no shard in steps that have not started, and
  retire once no listed step has them. Step head + 2 counts as started from the first vote for head + 1.
- **The planner's rule is unchanged.** It already evened the stages to within one holder. What changed is that a leaver
  waits for its replacement while its stage would have fewer than eight.
- **The slowest holders become third sources.** Commits wait for both replicas. A model from real traces put
  the cost of grouping the slow holders in one replica at 4%, unless that replica takes its streams from the other.

## Measured

`python -m benchmarks.simulated_shards`: 24 stages, 4 shards, 1.75 s a step, of which a shard's passes are 0.6 s. Time is
virtual and gradients are tiny, so these figures omit the exchange. Ranges of three seeds; two for the reclaim with a feed.

| Case | Longest stall | |
|---|---|---|
| A crash among 12 holders a stage | 0.01 to 0.24 s | |
| Among 10 | 0.02 to 0.36 s | |
| Among 8 | 0.44 to 0.53 s | |
| The leader crashes | 0.21 to 0.82 s | |
| 40 of 240 leave and return, a batch every 2 s | 0.26 to 0.28 s | No stage below 8; last release after 10.9 to 11.7 s; full again 9.6 s after the return |
| The same with a backlog | 0.22 to 0.47 s | No stage below 8; 10.4 to 12.0 s; 9.8 s |
| 12 of 240 servers become half as fast | 0.73 to 0.82 s | After 30 s a step takes 1.74 to 2.30 s. One seed has three slow holders in a stage, so one still leads |

The reclaim's stall is not placement's. In a run with 8 microbatches, no holder started a second shard in any step. Its
stall was 0.17 s, and 0.01 s when copies could not queue ahead of tensors on a link.

Alternating the checker between the two replicas lets two delays overlap. Mean step under a backlog, 4 stages:

| Stages with seven holders | The same checker | Alternating |
|---|---|---|
| 0 | 1.03 s | |
| 1 | 1.45 s | 1.25 s |
| 4 | 1.46 s | 1.35 s |

## What failed

- Comparing raw busy times exchanged healthy holders, because shard 0 has more rows when they do not divide evenly. Times
  are now divided by each shard's median over all stages.
- Giving each further shard to the least loaded holder gave one of three holders all three shards. The planned layout is
  now computed directly, and only repairs are greedy.
- A server that moved within a second was still departing in its new stage, which then ran on two holders for a step.
- A holder that received nothing cost 4 s in every step (seed 1000409). It is now no source until it votes in time.
- Running source shards before checked ones cannot deadlock only while every source is reachable. With two sole sources
  that supply nothing, each checker waits in its own shard for the other's. In an overdue step, checkers become sources.
- Seed 1000146 of `two_faults` has eight servers for three stages with a target of six, a faulty holder in one stage and
  a mute one in another. Each stage took both learners from the other every few seconds, so no copy ended. With one shard
  the target limits a stuck stage to one server. Now its count of extra holders does, and other stages give first.
- With real processes, hung executors in two stages of three holders broke P4. The step got further holders and the stage a
  learner in the same tick, and the learner was the other stage's working holder: 101 moves in 25 s. Now a stage gets a
  learner only after the repair has had its own timeout, and a hung holder does not count when a stage gives a server.
- The repair ended as soon as its votes arrived, before the commit, so the hung holder was not avoided and each step waited
  4 s again. An overdue step now keeps its assignment.

## The leader's response to each event

| Event | The leader |
|---|---|
| A drain | Takes replacements from the spares, or from stages with at least two more holders. A draining holder whose shard needs it stays until the replacement has caught up and started its first shard, or until two or three steps and at least 5 s before its deadline. It is released after the last step that counts on it |
| A crash or a freeze | Gives the shard to another holder after 0.25 to 0.45 s, which starts it again unless a third holder already computes it |
| A holder that hangs, or is cut off from other workers | Gives the shard to a further holder after three step times, and at least 4 s. The first holder leads again after a vote in time, or after 60 s |
| A slow holder | After each commit, exchanges it with a further holder that is 15% faster, counting its CPU, its link's delay and its link's queue. Without one, gives its shard to another holder if that ends the step earlier. Steps that have started still wait for it |
| Holders that stay twice as slow as their stage's fastest, for a minute or more | If they lead, exchanges them with spares, or with fast holders that another stage can spare. Each exchange costs two copies at most |
| A wrong result | Runs the step again with a further holder for that shard, and quarantines the one that is outvoted |
