# Restart time at any load

## Problem

After all 48 workers of the reference job lost power, training resumed after 18.5 s at 128 tokens a step, and after
37.5 s at 1,536. P4 allows 30 s. At 1,536 tokens, on the slowest machine: 8.2 s until the checkpoint was read, 23 s
to build the stage and replay six steps, and 6.8 s for the first new step.

Four of the six steps were unnecessary. Workers had a checkpoint of version 13 at head 15, and loaded version 9, because
the retention floor trailed by `max_lag_steps` = 4 steps, which is 21 s at that load. The schedule also left no time for the
first new step, and never went below 5 s of compute between checkpoints.

## Options

| Option | Result |
|---|---|
| Load the newest checkpoint, and rewind only if a neighbor lags, as sharded jobs do | Not built. A lagging survivor would cost two replays, and it removes an invariant that the simulator checks |
| A lower `MAX_REPLAY_S` | More writes at every load, and no help here: the floor, not the interval, caused four of the steps |
| The floor trails by at most 3 s, and the interval leaves time for the floor's steps and one new step (chosen) | Fast steps keep their floor. Slow steps get a checkpoint as often as every step |

Holders bound the floor anyway. It trails further only so that a learner near the head is above it, and a learner that is 3 s
behind is not promoted.

With K shards, the reserve for the new step is K step times, since a lone survivor computes all shards. A replay is then only
the update, so checkpoints are still rarer than with one shard.

## Disk writes

Staggering the checkpoints among a stage's holders would divide the writes by their number, but any one holder may be the only
one that returns, so each needs its own bound. `restart_time_s` is the setting for users who accept a slower restart.
