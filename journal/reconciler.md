# One reconciler and one copy queue

## Problem

Placement had grown by one rule for each bug: eight triggers for an extra holder, three ways to take another stage's server, and
four clocks for a learner. Twelve known outages were gaps between them. It looked at zones only when it filled a vacancy, so
after one zone's outage every stage stayed in the other. And it counted a holder behind NAT, from which no spare can copy.

## The design

| Part | Question | Replaces |
|---|---|---|
| `leader/effectiveness.py`, `late_holders.py` | Which holders do not count? | Counts of extra holders by stage, and the rules that ended them |
| `leader/reachability.py`, `worker/dial_probes.py` | Who can be dialed, and who can dial this stage? | Trying spares in series, and guessing from earlier stalls whether the source is at fault |
| `placement/desired_state.py`, `reconciler.py` | Which server goes where, and which is surplus? | The three ways to take a server, the two donor searches, the trimming, the eviction of stalled learners |
| `placement/copy_queue.py`, `leader/migrations.py` | Who copies now, and who has stalled? | Deferral for a single holder only, and the four clocks |

`retirement.py` and `promotion.py` still decide whether a change is safe. The reconciler only proposes.

Blame is by holder, not by stage. A stage with an ineffective holder simply has a vacancy, so the ordinary rule serves it, and
the holder to retire afterwards is known. A tie cannot be blamed, so one of its two holders is chosen. The choice does no harm:
no member is surplus before the blocked step has committed, and by then the third vote has quarantined the wrong one.

If the reruns halt, all holders of the tied stage but one stop counting. In seed 1050032 two of three were faulty, and the stage looked too well off to take another's server.

Speeds are not balanced yet. They belong into `StagePlan.needs_learner` and the offer rule, which now count holders.
`holders_per_stage = 2` still means two: raising it to three would turn a fleet's spares into holders against its configuration.

## Each outage

| Outage | Rule that ends it |
|---|---|
| Eight spares that start no copy | All dial the survivor at once, each after a sync. Twenty now cost as much as one |
| Two faulty processors in two stages | Adjacent stages avoid one holder of a tie. With equal inputs, the second stage's tie shows in the next run |
| Updates that restart the step's timeout | A holder's clock is reset only by its own vote |
| A survivor whose disk hangs | It is ineffective, so the stage queues two learners. A learner whose step records do not arrive for 1 s copies from the survivor's memory. 33 s before, 28 s now |
| A holder that cannot replay | An ineffective holder that lags is demoted, and a learner can copy |
| Nine returning workers | One copy for each holder |
| A paused survivor's learner | A reclaimed stage takes it only 60 s and a copy before its own deadline |
| A survivor whose streams fill its link | It starts no step during the copy. 33 s before, 23 s now |
| An export during a copy | Its pin waits for the spill, as a learner's did |
| A drain with 25 s steps and a fast copy | The learner copies again after the next commit, and so starts its first step in time |
| A survivor that nobody can dial | A stage's only holder opens a bulk connection to each learner, which the learner's requests then use |
| A cut boundary with shards | Holders relay their input streams, not their step records, which have no inputs with shards |

Two stay open. A lone returning holder's replay (10 s in the test) and the copy (19 s) run in series. Copying its checkpoint first only moves
the replay to the spare, so the fix is a shorter replay. And with 25 s steps, a successor whose copy takes 12 s still starts its first step late.

## Measurements

Both planners ran the same 530 simulator seeds on otherwise equal trees: 518 spread over every range, with and without halted reclaims and
shared hosts, and 12 more of the profiles `zone_outages` and `undialable_holder`. The aim was 20,000, but a seed took about 2.5 s of a loaded core.
This sample cannot show a failure that is rarer than about one in 200, and the old planner's were rarer than one in 1,000.

| | Old | New |
|---|---|---|
| Lost stages, or safety violations | 0 | 0 |
| Missed time limits | 6, all among those 12 seeds | 0 |
| Longest wait for a commit in a run: mean, and worst | 2.23 s, 15.4 s | 2.28 s, 15.4 s |
| Time to full redundancy: mean, and worst | 0.90 s, 80 s | 0.94 s, 63 s |
| Copies; members that moved to another stage | 2,104; 188 | 2,130; 126 |
| Drains past their deadline, which the faults draw too short at times | 44 | 48 |
| Lines; uses of `TIMEOUTS` | 3,876; 83 | 3,873; 82 |

The last row counts `placement/`, `worker/dial_probes.py`, and the leader's files for the fleet, liveness, membership, assignments, drains, copies and
the throttle. Two further uses go through the alias `PROGRESS_TIMEOUT_S`. So placement is no smaller: the dial probes took what the rules gave up.

`benchmarks/placement.py` on the same loaded host took 0.2 s for a start (0.15 s before), and 56 ms for a reclaim without spares (3 ms before).

**Against the release.** `4c704af5` and `7e1c601e` each ran the same 890 further seeds in their own simulators. Neither had a violation. They made 3,606 and 3,665 copies, moved 320 and 290 members,
and missed 121 and 115 drain deadlines. The longest wait for a commit was 17.7 and 17.8 s. Of 501 other seeds on a later tree, one missed P4, which `4c704af5` passes: 1050032, above.

**Copies without a fault.** Four stages of ten holders with four shards ran for ten simulated minutes at the speeds recorded on 240 machines, once without spares and once with four. Neither run made a copy.

**An overloaded job.** A sharded job of 120 servers on one host had twice fallen behind for good, with 15 elections. Its conditions were repeated with three stages of ten holders and four shards, once each:

| | Simulator, at the reference job's sizes | Real processes at 1:100, on four cores |
|---|---|---|
| Faults | A third of the servers three times slower; 6 drain, 6 crash | 8 servers at a quarter of their CPU; 6 drain, 6 crash |
| The largest backlog | 15 steps | 10 s |
| After the return of 12 empty servers | All 12 copies ended within 22 s, and the backlog within 62 s | All stages had ten holders within 40 s, and the last steps took 1.2 to 1.4 s |
| Elections | None | None |

So it did not collapse at this size. The cause of the original runs stays unknown, although their elections match those that the backoff has since ended.

## What failed

- **Probes as messages.** Connections carry both directions, so a holder behind NAT answers any peer that it has dialed. The probe opens a new connection.
  It is a stripe without a primary connection, which both ends close after the handshake.
- **Two dialers as judges.** Two spares that were cut off made a healthy holder look undialable, and its stage took the spare that another needed.
  Now a worker that reaches nobody has no say, and two holders confirm.
- **Keeping every deferred copy's pin.** With nine learners, the last ones then copied version 4 at step 48, and the seed still missed its 120 s.
  A copy with under half of its chunks now takes the head when its turn comes.
- **Giving ineffective holders to other stages.** Two stages exchanged two servers every 100 ms.
- **Moving a cut-off holder to the adjacent stage,** for the cut boundary. It cannot copy that stage: the cut is in the way.
- **Blaming every holder without a vote.** One overdue step on saturated links marked nine healthy holders, and each would have caused a copy on those links.
  Only a stage that the commit waits for is blamed, and without votes only the likeliest.
- **Demoting every ineffective holder behind the head.** It was promoted again in the next pass, 25 times a second.
- **Comparing a spare's crowding with the members' before it joins.** The simulator passed, but on one host no spare was ever better. The run on real processes found it.
- **Deleting the throttle's delay for starved copies.** The queue seemed to replace it, but after an unrelated change a saturated stage missed its 120 s again.
- **Relaying after 1 s without an answer.** On saturated links, the relayed streams made a 4 s step take 12 s. The relay now waits 5 s.
- **A timeout of 2 s beside a saturated source.** Three learners took turns, and wasted half of the bytes. Late heartbeats of the source now select the longer timeout.

## The leader's messages and the copy queue

| Message | Cause |
|---|---|
| `its peers cannot dial ADDRESS` | Other workers open no connection to the worker's port, although it reaches them. Check its `host`, the firewall and any port forwarding |
| `reaches no holder of an adjacent stage` | Its links to that stage have been down for three step times, and at least 4 s |
| `casts no vote for step N` | The step is as overdue, and this holder has its inputs or is the likeliest reason why they are missing |
| `and another holder compute different results` | Two runs of the step differed. A third holder decides which is wrong |
| `delays every commit` | Each commit of the last 10 s waited for it |
| `the migration of stage N made no progress` | A learner stalled. It fills no vacancy for 25 s if that lasted 10 s, and for twice as long after each further failure |

Each worker dials two others every 10 s, and twice a second while that fails.

Stages choose servers by their deadlines: first one that a reclaim would lose, then those whose commits wait, then the smallest. A stage
takes a spare, or a member of a stage that stays better off than itself. So every stage has three holders before any has a fourth,
unless `holders_per_stage` is 2. A server moves for a better spread only after it has been live for 10 s.
With shards, each stage also gets its share of the fast servers, judged over the last one to five minutes.

Each holder serves one copy at a time, and further learners wait in the stage's *copy queue*. A learner without progress for 10 s, or for
2 s while commits wait, no longer counts. By then the candidates for its place have all dialed the stage's holders, so the next one reaches them.
If a sharded stage has one holder, a second learner copies each chunk from the first, so that the two can commit without a slow survivor.
