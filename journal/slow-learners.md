# When a learner is too slow

## Problem

A drain with 60 s of notice lost its stage, because its two learners had a tenth of the usual link rate and no rule replaced them.
The only rule for slow learners applied after a crash, and read only the rest of the copy, so a slow replay held commits for 38 s.

## Decision

`LearnerPace` compares the whole remaining work, copy and replay, with the stage's deadline.

| The stage | The learner is late if its work exceeds |
|---|---|
| Has fewer than two holders in T seconds | (T − handoff) / 1.25, where the step delay reaches its limit |
| Has fewer now, or the deadline has passed | 25 s. A replay gets 25 s less the wait so far, since a trial does not interrupt it |

It is slow after 3 s in which it was late and its end time did not improve by a tenth. The stage then adds another learner, and the queue runs the faster one.
A trial takes about 6 s and shares the holders' links. So work of under 6 s is never late, nor is work that ends less than 6 s before the last holder leaves.
A slow copy continues until another has overtaken it. With over 20 s left, the head is not held for a copy that cannot end, until a trial is due.
These thresholds are chosen slack, and were not tuned.

## A shared uplink

Behind one uplink all copies are late, and trials make it worse. `CopyLimit` therefore first runs the best copy alone, and measures its bytes over 2 s.
While that copy would keep the stage, no learner is slow, and a second copy gets any slack. Otherwise the limit ends after 3 s, and trials start.

The holders at the deadline in the simulator, for two seeds, with copies of 12 s:

| Uplinks | Holders, shards | Notice (s) | Before | Speedup test | Chosen |
|---|---|---|---|---|---|
| One | 4, 2 | 16 and 18 | 1, 1 | 0, 0 | 1, 1 |
| One | 4, 2 | 40 | 1, 1 | 2, 2 | 2, 2 |
| One | 4, 2 | 55 | 3, 2 | 2, 1 | 1, 1 |
| One | 5, 1 | 20 | 1, 1 | 1, 0 | 1, 1 |
| One | 5, 1 | 55 | 1, 1 | 3, 4 | 4, 4 |
| Separate | 5, 1 | 14 | 1, 1 | 1, 1 | 1, 1 |
| Separate | 5, 1 | 15 | 1, 1 | 3, 2 | 2, 2 |
| Separate | 4, 2 | 15 | 1, 1 | 1, 4 | 1, 4 |

No case lost its stage. Four holders with 55 s fared worse than before, although two copies would fit. In a trace with 60 s, one of four copies ran ahead and just kept the stage, so no limit started, and the others missed the deadline.
The limit now also starts if the best copy has under 6 s of slack and the second would miss the deadline. In 13 runs behind one uplink with 50 to 70 s, the fewest holders rose from 1 to 2, and the mean stayed at 3.6.
Twelve runs on separate links with 15 to 18 s are unchanged. Giving the second copy half a handoff of slack too left 1 holder instead of 4 or 5 there.

**Wrong guesses.** Choosing the limit anew in each tick from the learners' own estimates oscillated, since those trail a change by 3 s, and lost the stage with 30 s of notice.
Detecting a shared link by the speedup of the copy that runs alone lost it too: the first copy starts before the others, so its earlier rate is already that of a copy alone.
Any such test also defers the other copies for 2 s, which is more than the slack of a notice that barely fits. The limit therefore starts only below half of a handoff of slack.

## Not solved

**Jitter of over a second.** With round trips between 0.2 and 1.5 s, a copy gets under 1% of a 10 Mbps link in the link model. A target delay of twice the jitter gave 20 to 42%.
Four times gave 85 to 92%, but with a queue of 0.9 to 1.5 s, which exceeds the 1 s after which a worker is not live. Neither was adopted.

**Steps of 25 s, a copy of 12 s and 60 s of notice.** If a commit follows the notice by 2 s, the learner starts the next step at 14 s at the earliest, and ends the two next at 39 and 64 s.
With stalls of at most 5 s, those steps commit by 32 and 62 s. So the second needs the leaver's vote, and the learner has it only after the deadline. A copy of the later version ends at 39 s too.
No schedule meets both limits. One that only keeps the stall limit, and releases the leaver late, was not built.
