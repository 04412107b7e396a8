# Deterministic simulation

## The problem

The promises depend on interleavings that real processes reach rarely and never twice: a commit in flight
during a power loss, a vote from a process that no longer exists, a lagging holder as the only survivor.

## Decisions

| Decision | Alternative | Why |
|---|---|---|
| Checkers watch the store, the network and the disks | Inspect the nodes' memory | P1 is about what a power loss leaves. The checker parses the voters' synced bytes at each commit, so a missing `fsync` fails on step 1 and needs no lucky crash |
| Every message is encoded and decoded | Pass objects | It gives exact sizes, and no two nodes share a buffer that a flipped bit could reach |
| A lane's function runs at one instant, and a crash can unwind it between file operations | Threads under a scheduler | About 0.3 CPU s per seed. Races between threads are left to the tests with real processes |
| Each seed draws a subset of the fault kinds | All kinds in every run | With all kinds the job is mostly halted, and nothing else gets exercised |
| Size limits shrink by seed | Long runs | With the product's limits, a run of 20 steps never writes a second checkpoint |
| Mutations replace text in a function's source | Switches in the product | The product has no way to turn a rule off, and a mutation that stops matching fails its test |
| Directed scenarios for mutations and regressions | Named seeds | Any change to the protocol changes what a seed does |

The first 4,000 seeds found only the two smallest bugs below. Their copies took under a second, which hid
everything that depends on bandwidth. Each later bug appeared within 3,000 seeds of adding the workload
that it needs: 12 s copies, log trims, a saturated pipeline. New kinds of run paid more than more seeds.

## Bugs found

`tests/simulation/test_regressions.py` and `test_endurance.py` have a test for each.

| Effect | Cause | Fix |
|---|---|---|
| Every stage lost after a log trim and a fleet restart | Workers verify each replayed step against its commit record, and the trim had deleted the records after their checkpoints | A trim keeps 2,048 steps before its snapshot. Replaying without records would have weakened what "verified" means |
| A stage lost although one holder survived | The survivor lagged, and its restart made it a learner, which the promotion rules do not protect. The adjacent stage promoted fresh copies and released the one holder with the old outputs | No release while an adjacent stage may need those outputs |
| A stage lost although one holder survived | Its other holders had been dead for 0.1 s, so the planner still took it for the richest stage and moved the survivor to another one, which deleted its files | A holder that moves is a spare for 1.5 s first, and keeps its disk. By then the crash shows, and it returns to its stage |
| P1: a voter's step record could not be replayed | A bit flipped inside the NaN of a non-finite step's total. The vote has the canonical NaN and so matched; the record has the received bytes and did not. About 1 seed in 15,000 | A reduction that is not canonical is rejected |
| No commit for over 30 s while one holder could send but not receive | The leader yielded, since its peers heard one more worker. Each new leader presumed that worker live, promoted it, and cancelled its replacement's copy | A learner is promoted only once it reports the current term |
| A healthy holder counted as faulty for good, and its stage kept a surplus holder that another stage needed | A copy failed on a full disk, and step records then caught up. Only a successful copy cleared that error | Catching up clears it |
| A stage's only copy deleted | Any `OSError` while reading a checkpoint or a record counted as damage, `EMFILE` too. Found by reading the code while adding that fault; only the directed test reached it | Only a failed checksum, an absent file, or `EIO` while another holder lives gives a file up |
| No commit for over 30 s with a 12 s copy | Four holders returned with empty disks. They kept their stage, which bypassed the planner's limit of one copy per source, and shared the survivor's link | The leader defers all but one copy while a stage has one holder. Under 15 s |
| No commit for 28 s with a 0.05 s copy | Two killed exports held both pinned versions until their leases expired. It passed P4, and showed only as the worst duration of a sweep | Members can pin beyond the clients' limit |
| No commit for over 30 s with two exports running | Exports shared the only holder's link with the learner. At the minimum window, a higher target delay gives no priority | The only holder drops clients' reads while a member reads. Under 16 s |
| A stage never regained its holders | At utilization 1 a learner replays exactly as fast as the head moves, and only drains and two-holder stages throttled | The leader throttles for a learner whose pace is 0.85 to 1.25. A first attempt used the 4 s trend of the remaining bytes: one step is 12% of that window, so the throttle flapped and 2 of 5 seeds still failed |
| A copy repeated for over 420 s | When a copy outlasts the records, every round starts again. Some rounds ended with slightly fewer remaining bytes by chance, which restarted the 300 s divergence timeout | The learner gives up after two such copies, and the leader reports the failure |
| A drain ran into its 60 s deadline: a lagging holder of stage 0 never caught up. It showed only as the worst duration of a sweep | Stage 0 computes the total itself, but counted it as a missing input. After 0.6 s of compute it fetched the step record, and started the step again. First guess: with `max_lag_steps = 1`, each commit demoted the learner just promoted | The total is not awaited: the drain takes 16 s. Demoting only beyond two steps gained nothing alone, and now removes the two remaining demotions |
| A partial copy stayed on disk | Its deletion was queued in the scope that then closed; or the restarted worker caught up from records and never looked at it | Both paths delete it |
| A flipped bit in the log's manifest stayed until a restart | The scrub read only the segments. The random seeds hold this one | The scrub covers the manifest |

## Failures that were the simulator's fault

| Reported | Why it was wrong | Change |
|---|---|---|
| P5: a commit from an old disk | A model of one stage has all its inputs in the log, so the disk legitimately rolled forward | `stage_loss` uses old disks only with two or more stages |
| P4 during a recovery | The 30 s start when the stage has a copy again, and not at the operator's command | The wait for the first recovered holder has its own limit |
| A copy loop | The shrunken retention for learners was 2% of the state, and the product's is four times it | The ratio is kept. The loop became a directed test, which found the bug above |
| F3: queued work; a pin | A slow disk's operation outlived the fault; a delayed request started its lease after the timer had begun | Slow operations end with their fault; the check waits 35 s after the last request |
| Exports, or a third holder's copy beside them, did not end in 120 s | Up to 40 concurrent exports of 12 s each shared one link | The limit grows by the wire time of those that still run |
| F3: a third checkpoint | The injected `EMFILE` also hit `unlink`, which needs no descriptor | Deletions do not fail. A deletion that fails for another reason leaves its file until the next restart |
| A worker's start raised `ENOSPC` | A process that cannot write its identity file exits, as it should | The simulator restarts it, as a supervisor does |

## Failures of a sweep of 100,000 seeds

All were `P4` in `one_survivor`, at commit 10bbc0a. No disk had lost data, but the first three never resumed.
`test_survivors.py` has a directed scenario for each.

| Seed | Cause | Fix |
|---|---|---|
| 332131, halted | The survivor restarted, which made it a learner. Votes that its crashed peers had already sent then committed a step, and that commit raised the retention floor from at most 8 to 12. The adjacent stage dropped the outputs that the survivor, at version 8, needed | The first commit after a restart or demotion keeps the floor at that worker's version. Crashed holders cannot have voted for a second step |
| 389592, halted | The survivor was demoted for silence while its crashed peers still counted as live. That allowed the retirement of the only adjacent holder with the survivor's inputs | A demoted holder blocks departures from adjacent stages as a restarted one does, until the second commit. A silent one does so for 1.5 s, after which the crash is detected |
| 369309, degraded | A learner was promoted with base version 25 during a copy. The copy then replaced that checkpoint with version 26, so an adjacent holder at 25 could not get the inputs of step 26 | A learner behind the head is not promoted during a copy, and a holder that has a state cancels its copy |
| 1081 with 240 servers | All 24 survivors were one step behind, and subscribed to learners with empty disks. Each switched only once its source was late: 0.8 s per stage and direction, in sequence | A learner that has announced no outputs is replaced as soon as another member announces some. With 12 stages, commits resumed after 13.8 s, and now within 8 s |

One case of the third kind remained: a learner that starts and finishes a whole copy between the heartbeat on
which it is promoted and the view that says so. [The review of caveats](caveat-review.md) closed it.

## Rare paths that a sweep reached

How many of the 100,560 seeds at `10bbc0a` reached each rare path:

| Path | Seeds | Path | Seeds |
|---|---|---|---|
| A vote of an old incarnation is ignored | 2,895 | A copy resumes after a restart | 809 |
| Votes disagree | 11,593 | A copy switches version | 141 |
| A result differs from the commit record | 7,430 | A pin expires | 1,151 |
| A write with an unknown outcome applies | 9,919 | A coordinator repairs its log | 264 |
| A write is refused for a coordinator's incarnation | 185 | A holder is demoted for lag | 3,550 |
| A worker is ahead of the metadata store | 16 | A holder is demoted without state | 135 |
| A stage is stuck despite heartbeats | 5,720 | A migration fails | 1 |

## What a seed scales

Tensor math is replaced by hashes of the whole state and of every input in order. The intervals between
checkpoints, the retained records and the log segments shrink by seed, so that a run of 20 steps reaches
them. A tenth of the small fleets have the ratios of the real one: a 12 s copy and a 2 s step. Another tenth have a
saturated pipeline.

The simulator does not cover the transport, the HTTP API, etcd, PyTorch, or races between threads: each
function on a lane takes effect at one instant, although a crash can fall between its file operations.
