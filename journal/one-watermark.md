# One watermark instead of six rules

## Problem

"Any one holder reaches the head" took six rules. They compared each learner with each holder of the adjacent stages,
blocked departures next to a restarted holder, held the floor for one commit, kept a moved holder idle for 1.5 s, and had
the leader acknowledge a copy's version. Each came from a failing seed. `drain` could still call a server safe while
its peers had been dead for 0.1 s.

## Options

| Option | Result |
|---|---|
| Committing n needs every holder durable at n-1, and recovery reruns step n | It is the watermark below with a lag of one step, and puts each crashed holder's demotion on the commit path. Not built separately |
| One watermark: `base <= floor <= durable` for every holder (chosen) | 1,200 seeds passed on the first sweep. The worst resume after a lone survivor was 17.6 s, against 20.5 s at `88917a0` on the same seeds, and after mixed faults 17.4 s against 14.0 s. The new sweep also had executor faults |

The price is that a fresh copy waits for the slowest holder of *any* stage, and for a dead one until its demotion after
3 s. A copy takes longer than that.

The watermark alone is not enough, and the mutation `floor_of_an_unconfirmed_exit` shows why. Four of the old rules
answered one race: the leader removes a holder because others seem live, and they have already crashed. The rule behind
them is to remove it first and believe it later: the exit counts once another member reports a view that follows it. It
uses no clock. A release takes about 0.1 s longer.

A copy needed no rule of its own. It replaces a checkpoint when the floor has reached it, as any checkpoint does.

## What the random seeds missed

A review found these by reading. `tests/simulation/test_retirement.py` has each.

| Effect | Cause |
|---|---|
| A leaver was released beside one live holder | Its cancelled retirement made it a learner without a report, which counted as a learner without a state |
| 609 moves in 30 s, and no commit | A retiring server has no stored destination, and its own stage ranked first and took it back |
| 1,167 membership writes in 30 s, and no commit | A holder that blocked the floor was demoted, and promoted again before its exit was confirmed |

## A vote that only looked equal

The floor checker failed in one seed of about 30,000. A holder had received a wrong total, which did not change its result, so
the leader counted its vote and raised the floor to that step. The holder also compares the total, and ran the step again. The
first guess was that heartbeats report unverified versions, but they do not. The leader now compares what the holder compares.
