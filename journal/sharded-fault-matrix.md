# The fault matrix with shards

## The problem

`tests/faults --sharded` used one computation a shard in every test with a spare, and twice the step period where a holder computed both
shards. So the crash phases never ran with the default of two computations. With two, the leader raises a stage to four holders, which
takes the spare.

| Option | Result |
|---|---|
| Never raise `holders_per_stage` | Not built. A user who adds shards would get holders that compute several in series |
| Twice the holders | Chosen wherever the test allows it. It is the product's own layout |
| Remove the increase in the test's cluster | Chosen for the tests in which each vote must be necessary. Each holder computes both shards, as in a small fleet |

## Runs

The host's 32 cores had a load average of 50 to 140 in the first two runs, and about 30 to 50 in the last.

| Period | Result |
|---|---|
| The tests' own, mostly 0.2 s | Stopped after 13 tests, of which 7 passed. The others never reached a steady state or never ended their backlog |
| Twice that, to find faults on this host | 34 of the other 36 passed |
| The tests' own, after the fix below | All 46 passed in one run, three at a time |

A saturated step took 109 ms with one shard, and 222 to 240 ms with two, which exceeds the period. A holder's worker and executor used
35 ms of CPU a step with one shard, 53 ms for one of two, and 78 ms for both. The matrix therefore needs free cores.

`forty_joiners` stalled for 10.7 s at a load average of 130, while etcd timed out and the leader changed. We take that for a lack of CPU.
Overdue steps also got further computations then, which add load.

## An avoided holder blocked a step for good

In `holder_that_reaches_the_coordinators_but_not_its_neighbors[2]`, a holder was cut off, avoided and retired. Its replacement was cut off
next, and the first was promoted again. It voted, but got no shard, and nothing committed.

We first suspected the new holder's requests for pieces. The simulator, with both cuts in a row, failed in 8 of 8 seeds and showed the
assignment. The repair dropped the avoided holders first, and then kept the cut-off one, because only two were left. Avoidance expires
at a commit, so it never did.

The repair now drops the holders that are cut off in this step first. It drops avoided ones only if the rest suffice for the
computations that the step needs, which grow while it is overdue.
