# A slow lone survivor of a sharded stage

## Problem

A crash leaves a stage one holder. A commit needs two computations of every shard, and the survivor's link carries one copy in 13 s, so the survivor
had to be one of the two. At 8,192 tokens, all shards of a step take 6 s on the simulator's median server. A survivor at half that speed that also lacked
the sums of two committed steps needed [34 s](overlapped-steps.md#a-lone-survivor), and any survivor missed P4's 30 s if it was slow enough.

## Decisions

- **Two learners copy in a chain.** The leader names the first deferred learner as the follower of the running one, which serves each chunk as soon as it has it.
  Both finish within 0.4 s. The chain is ended if the first copy would take over 20 s, since P4 then has no slack for it.
- **The next two holders both compute every shard** of the step that waited, so the commit does not need the survivor.
- **Holders share a committed step whose sums are lost.** They take the pieces that another member has, and the third holder starts from the last shard.
  The first two keep the ascending order, without which adjacent stages could deadlock. After a wrong result, a holder computes everything itself.

## Measured

Seconds from the crash to the next commit, in the simulator: two stages of ten holders, 1.5 GB, 32 microbatches. The survivor has half the speed, and lacks two steps.
Each row adds to the one before. Lists have one figure for each seed.

| Change | With `update_delay = 1` | Without |
|---|---|---|
| None | 31.9 | 41, with three stages |
| The chain, and a third computation | 31.8 | 33.0 |
| Pieces from other members, and the reversed order | 29.7, 29.6, 28.4 | 29.7, 28.7, 28.2 |
| No 1 s wait for a step record that all holders have refused, and one named follower | 26.7, 28.7 | 29.0 |

The chain alone gains where the survivor is slow but current: at an eighth of the speed, it meets the 30 s only with the chain.

**Cost.** The first copy ends at 16.5 s instead of 14.3 s, because its requests queue behind the follower's chunks on the simulator's single queue. So an ordinary survivor's
stall rises from about 21 to 22 s. The stage also takes its second server 13 s earlier, and the adjacent stages serve a third subscriber in one step.

**The limit.** After the copy, two servers must compute the next step without sharding, and share each step whose sums are lost. So the 30 s still bound the batch:
about 12 s of compute remain. A survivor at a third of the speed that lacks two steps takes 33.4 s without the delay, since it finishes little of them during the copy.

## What failed

- A lower priority for the follower's reads ended the first copy at 15.5 s, but the follower then ended 0.3 to 11 s later.
- Letting every deferred learner read from every other learner, without a word from the leader, made a copy take 29 s in a stage with five of them. The random seeds found that.
