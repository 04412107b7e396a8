# Keeping a stage whose holders all leave

## Problem

Both holders of a stage got 10 s of notice for a copy with 2.4 s of wire time, in a saturated job with two exports.
Neither was released, and the stage had no live copy at the deadline. There were three causes:

- The delay grew by 40 ms a second, so it needed 8 s to reach 0.32 s.
- When the estimate said that no step period met the deadline, the delay stayed at 0.32 s. But that estimate used the
  rate which the copy got beside activations and exports, so it was most pessimistic when a delay would help most.
- Exports yielded only to the learner of a stage's *only* holder.

## Decision

The order is: keep the stage, then P4's 5 s, then a stall of 0.25 s, then exports.

1. **Deadline delay.** Every tick computes the delay with which the learners arrive one handoff time (3 s, plus 2 s a GB)
   before commits would stop. It is at most 4 s. It applies at once if no holder stays, or within 20 s of the deadline.
2. **Hold.** If no holder stays, and no learner would arrive with that 4 s delay, no step starts until one would, or until
   the last deadline. A learner that needs four times the time left gets only the 4 s delay.
3. **Priority.** While steps are delayed by more than 0.125 s, a stage that needs learners for a deadline serves no export,
   and those learners use the larger window.

The handoff time and the factor of four are chosen slack, and were not tuned.

## What each rule gains

In the simulator, with `reclaim_holders` of `tests/simulation/test_drain_deadlines.py`: a saturated job, two exports, three
seeds. A cell has the runs that kept the stage, the runs that released both holders, and the longest stall in seconds.

| Wire time; notice, s | 2; 7.5 | 12; 13.2 | 12; 25 | 12; 75 |
|---|---|---|---|---|
| Gradual delay only | 1, 0, 0.5 | 0, 0, 0.7 | 0, 0, 0.7 | 3, 3, 1.2 |
| Priority | 3, 1, 0.5 | 0, 0, 0.7 | 3, 2, 0.8 | 3, 3, 0.6 |
| Deadline delay | 3, 3, 4.3 | 0, 0, 4.3 | 3, 2, 4.3 | 3, 3, 1.0 |
| Deadline delay, hold | 3, 3, 4.4 | 0, 0, 11.6 | 3, 2, 4.3 | 3, 3, 1.0 |
| Deadline delay, priority | 3, 3, 1.5 | 0, 0, 4.3 | 3, 3, 1.9 | 3, 3, 0.6 |
| All three (chosen) | 3, 3, 1.5 | 3, 0, 12.0 | 3, 3, 1.9 | 3, 3, 0.6 |

**Wrong guess.** I took exports for a detail. A delay without priority gives the freed link to the exports: the stall
is up to three times as long, and even a hold loses the stage.

On real processes, with the scenario of the problem, on a loaded host:

| Notice, s | Version | Runs | Both released | Drain, s | Longest stall, s |
|---|---|---|---|---|---|
| 10 | Before | 1 | 0, stage lost | | |
| 10 | After | 5 | 5 | 6.0 to 6.5 | 1.0 to 1.5 |
| 7.5 | Before | 1 | 0, stage lost | | |
| 7.5 | After | 5 | 5 | 4.4 to 4.6 | 1.8 to 3.4 |

## Copies behind one bottleneck

A trial with four leaving holders, 45 s of notice and copies of 12 s lost its stage once on saturated cores. The first suspect was the idle priority, but that fleet has `"normal"`.
The trial delays packets in a process, which beside 30 busy loops on two cores waited for a core for 43 of the 45 s. Round trips took 0.2 to 1.5 s, and etcd lost its majority at times. With that process on a free core
and the nodes as loaded, the drain ended after 33 s. With nodes that got 3% of a core each, the stage was kept too.

But the four copies had ended together, and the queue assumed a link for each holder. In the simulator, with one uplink for the four holders, the stage was lost with 20 and 30 s of notice.
Now only one copy runs while none would end a handoff time before the last deadline. The holders at the deadline, over two seeds with and without shards:

| Notice (s) | Uplinks | Before | Now | Now, with the estimate times 1.25 |
|---|---|---|---|---|
| 20, 30 | One | 0 | 1 | 1 |
| 40 | One | 1 | 1 | 1 |
| 13 | Separate | 0 to 2 | 1 | 1 |
| 15 | Separate | 3 or 4 | 1 | 1 |
| 17 | Separate | | 3 | 1 |

So a notice that barely fits a copy now costs a second copy after the deadline, and the factor was dropped because it widens that range. With the starved relay, the stage was still lost in one of four runs,
in which almost no packet passed for 30 s. One copy alone then got only 3 to 4 of 10 Mbps, because its window takes jitter above 0.1 s for a queue. That was not changed.

## Not built

- A hold from the notice on is simpler, but stalls for a whole copy, 12 s at full size, however long the notice is.
- The deadline delay could replace the gradual one everywhere. The first estimates of a copy are pessimistic, so ordinary
  drains would pay for them, although no stage is at risk.

## Side effects

- An export fails after 60 s without progress, so that timeout is suspended while steps are delayed.
- The step after a hold was reported as `step_stuck`, because the delay had already fallen. Status now has the delay
  that the running step got.
- The forecast assumes 1 Gbps until a copy has measured a link. `drain` therefore also warns while it waits.

## The forecast, and the end of a drain

To meet a deadline, the leader delays steps and pauses exports of that stage. If all of a stage's holders leave and the
forecast says `the notice is too short`, training can stop until a copy ends or the deadline passes. The forecast assumes
1 Gbps until a copy has measured a link. It then shows the risk as `unknown`, and `drain` warns while it waits.
Afterwards it uses the lowest rate among the workers' last copies.

A drained worker stays out until `uncordon`, or a restart after its release or its deadline. A further `drain` can shorten
the deadline, and replaces one that has passed. SIGTERM drains a worker too, which then
exits when it is released, or after `drain_timeout_s`. A restart dates from the creation of the process,
which includes a wrapper script that ends in `exec`.
