# Audit of the promises

A model that wrote none of livestage did this audit. It read the requirements, the manual and the protocol code, wrote
the recorder and checker in `benchmarks/audit/`, and tried to reproduce each suspicion.

The testbed's checker and the product have the same authors, so they can share a wrong assumption. The audit
uses the testbed only to start and break nodes. It does share the client, the file decoders and the stage
executor with the product, so it cannot find wrong tensor math.

## Promises and checks

| Promise | Source | Check |
|---|---|---|
| Each stage's result is on two servers | P1 | Every commit has two distinct voters per stage, none dead since before the batch. After all workers are killed, the audit executes each voter's step records on its checkpoint, and two must give the head's digest |
| No commit is lost or applied twice while any one holder per stage survives | P1 | All other disks are erased. Every commit that any client read, from a leader or follower, is in the final log |
| The log is gap-free, ordered and equal on all coordinators | P2 | Step numbers, hash chain, and each coordinator's hashes |
| Replay gives the same bits | P2 | The audit's own sequential loop matches every step's digests, and `livestage replay` matches that loop |
| A snapshot is one committed step; a failed export leaves the older file | P3 | Every tensor of every export equals the loop's state at that step. No temporary file remains |
| At most 5 s for a planned change, 30 s after a crash | P4 | The longest interval between commits as clients see them, which includes the step itself |
| A lost stage halts, and status names it, the last step and the last holders | P5 | A stage's holders return with damaged disks. Either status says so, or a copy rolls forward and the replay agrees |
| An acknowledged batch is in exactly one step | P6 | Bytes, step, sequence order and real-time order of every submission |
| A skipped or non-finite batch applies no update | P6 | The replay's parameters stay the same in exactly those steps |
| A repeat gets the same step, other bytes a conflict, and a restart the last sequence | docs/api.md | Four producers with 10 ms timeouts, restarts and old resubmissions. Two share a name |
| Pause, scale and skip apply at the step that they return | docs/operations.md | Against the log and the commit times |
| A released server is safe to take | docs/operations.md | Its disk is erased at once |
| An export, log copy, status or commit read is not older than the request | docs/guarantees.md, docs/api.md | Against the commits seen before the request |
| One leader per term; only documented errors; no node exits | docs/architecture.md, docs/api.md | All statuses, errors and exit codes |

Not audited here, and left to the tests that tests/README.md names: log trims and the repair of their base
snapshot, a single coordinator's header repair, `livestage recover`, `livestage log resubmit`, the CSV feed,
revocation, full-size states, other CPUs and the fingerprint, flipped bits in memory or in a chunk, the incident after
a repair, batches accepted during a halt, the warning of a short drain notice, and F1 to F13. Damage to etcd's disks is
outside the promises. SIGKILL keeps unsynced writes, so only the runs on separate machines test a power failure.

## The checks can fail

Each run ends by making 27 changes to its own record, and fails unless each adds a violation of the expected
check. One run also used a product with five deliberate bugs, and all five were reported:

| Bug | Violations in 142 steps |
|---|---|
| One vote commits | 99 of P1 |
| A resubmission's bytes are not compared | 48 of P6 |
| An export returns the previous step's number | 7 of P3, 1 of read recency |
| `get_last_sequence` is one too low | 4 of P6 |
| A learning-rate change is dropped | 3 of commands |

## Runs

`python -m benchmarks.audit run OUTPUT --seed N`: 3 stages of 3 holders, 3 spares, 3 coordinators with etcd, on
5 cores of a host with a load average of 45 to 175. The producers kept a backlog of up to about 48 steps.
Seed 1 ran before the fixes below, with larger stages, and seed 2 before the fourth.

| Seed | Steps | Calls | Faults | Terms | Exports checked | Longest planned stall, s | Longest other stall, s |
|---|---|---|---|---|---|---|---|
| 1 | 567 | 3563 | 63 | 8 | 21 | 0.78 | 6.68 |
| 2 | 351 | 2608 | 49 | 8 | 28 | 0.97 | 7.82 |
| 3 | 646 | 3766 | 71 | 8 | 27 | 0.55 | 4.58 |
| 4 | 555 | 3517 | 61 | 8 | 33 | 0.8 | 6.48 |
| 5 | 620 | 3656 | 72 | 10 | 32 | 0.62 | 3.19 |
| 6 | 557 | 3451 | 77 | 10 | 32 | 0.38 | 6.06 |
| 7 | 486 | 3311 | 64 | 9 | 32 | 0.76 | 5.76 |

No run had a violation. The seed fixes the episodes and the draws, but targets depend on the placement, so a
run is not reproduced exactly. A failed run keeps the nodes' disks.

## Faults found

All four came from reading the code. The random run before the fixes passed: the windows are short, or need a
long log. Each has a test that fails without its fix.

1. **A deposed leader denied committed steps.** It answered reads until the store had not confirmed it for
   2.5 s, but a successor commits after 1 s. Status had an old head, `get_commit_record` returned `None`, and
   `copy_log` succeeded with a short log. An export starts from that status. These reads now wait for a
   transaction that compares the term. Waiting for the next lease renewal would need no transaction, but adds up
   to 0.19 s. The first test only partitioned the leader, and its status case passed, probably because a leader
   that hears no worker reports no halt. Pausing the leader showed the fault.
2. **A timed-out command applied after later ones.** `close` leaves unsent bytes to the kernel. A pause that
   timed out in a 3.8 s link drop was retransmitted after the operator's next pause and resume, and stopped
   training. A scale or an uncordon takes the same path. Client sockets now reset on close. A request that the
   network itself holds for seconds, or one from another HTTP client, can still apply late. Excluding that needs
   a version in each command.
3. **Frequent reads prevented archiving.** Any transaction, even a confirmation, restarted the 0.5 s timer after
   which an idle leader archives. Fix 1 would have made that common, and commits wait at 256 unarchived steps.
4. **A leader with an empty disk kept the fleet halted.** After a restart of all coordinators, none knew how long
   the log should be, so the old leader won even with an empty disk. Restarted workers asked only the leader for
   the commit records after their checkpoints, and it copies its log from step 1. That breaks P4 once the copy
   takes 30 s. Workers now repeat the request to all coordinators, and candidates read the log's length from the
   store. The first change alone restores progress. The second keeps the log's readers served.

## Suspicions that did not hold, and limits that remain

In the simulator, with 2, 3 and 5 holders and 6 seeds each, commits resumed within 8.2 s of these permanent faults:
a hung disk on the leader, with and without a restart of all workers; hung disks or compute on all but one holder
of a stage; the leader cut from a stage or from its followers; all but one holder cut from the next stage; and a
sole holder cut from a spare. The cuts were one-way or two-way.

- **Every link between two adjacent stages cut for good** needs two spares. With one, commits stay stopped and
  status says so: the planner does not exchange holders between stages.
- A leader that only the producers cannot reach stays leader, and gets no batches.
- With one coordinator down and another still copying the log, commits stop after 256 steps.

## Second audit

Another model, which also wrote none of livestage, reviewed the changed fault tests. It compared
the list above with README.md and docs/guarantees.md, and added two checks: skipped updates, and the older export file.

### Changed fault tests

| Change | Reason | Strictness | Action |
|---|---|---|---|
| `stage_loss` uses old disks only with two or more stages | Sound: the log has all inputs of a single stage | Kept. `chaos` still gives one stage old disks | None |
| A recovery's first holder had 120 s instead of 30 s | Sound: P4 starts at the first copy | Too loose for copies that mostly take under 1 s | 30 s plus the wire time of two copies |
| Retention for learners keeps its ratio to the state | Sound | Kept by the directed test | None |
| Slow operations end with their fault | Sound: the check is for a fleet at rest | Kept | None |
| The leak check waited 60 s instead of 35 s | Sound for a delayed request | Lost: a lease of 59 s passed in every run | 35 s after the last delivered `PinRequest` |
| The limits for exports and for full redundancy grew with the exports | Sound: 40 exports of 12 s cannot share a link in 120 s. No promise bounds either | Lost: finished and killed exports counted too | Only running exports count |
| Deletions do not fail with `EMFILE` | Sound | Kept for that error. No test fails a deletion | None |
| A start on a full disk is retried | Sound | Kept | None |
| The simulated F1 test accepted any problem that contains "migration". No journal listed this | The fix changed the message | Lost | It expects the exact reason |
| The real F1 test has four holders, and waits for the promotion instead of the release | Sound: with two, the copy did not outlast the records | Kept: the same 30 s, one copy, and twice the state | None |
| The neighbor test counts stalls per phase | Sound | Stricter | None |
| A migration's crash falls between promotion and first vote | Sound: the planned phase does not exist | Kept | None |

The stricter checks passed 400 `stage_loss` seeds from 700,000 and 500 mixed seeds from 710,000.

### Two faults fixed

- **A recovery could start four copies on the client's link.** It offered the state to the first two learners of each
  status, and that order changes as learners are assigned. The 5 s after which all learners get the offer also ran
  before there was a learner. It now keeps its choice, and prefers those that read. The simulator had its own copy of
  this logic, and now runs the product's.
- **An old disk replayed its step records even where a copy was far faster**: 19 s against 0.24 s in the first audit.
  The choice counted bytes and not compute. The [rule for slow replays](redundancy.md) fixes it: in the simulator, at a
  utilization of 0.7 and after 60 s away, promotion takes 8.2 s instead of 144 s. A rule that decided after three
  replayed steps took 1.2 s, but covered only restarts, so it was not added as a second one.

Four more seeds at `9db1a7b` found no violation, but an author of the worker ran them.

## Third audit

A third model, which also wrote none of livestage, read the product and test changes after `4d31dde`.

The default run has stages of 0.6 MB. It never starts the prefault thread, which needs 2 MB, or an export's download
processes, which need 128 MB in all. So this audit also ran with `--state-mb 48 --link-mbps 1000 --step-period-s 0.4`.

### Faults fixed

1. **`log resubmit` did not check its destination.** With a later snapshot than the successor's own, which
   `export --keep` makes easy to pick, it left out acknowledged batches and reported success. With the old job's
   `client.toml`, it queued that job's batches a second time. It now compares the job ID and the initial digests.
2. **Attention in float16 and bfloat16 had bits that depended on the core count.** 390 random cases of attention,
   activations and products, some with NaN, infinite and denormal inputs, ran on 1 to 6 cores and both vector forms.
   Four differed, all in half precision with a head width of 17. `livestage check` names those types as unportable, so
   only a branch that its sample batch misses could reach them. They now run on one core.

### Suspicions that did not hold

| Suspicion | Why not |
|---|---|
| The prefault thread zeroes data | Every writer claims a prefix first, and the thread skips a block of which any byte is claimed |
| A loaded image is reused while a pin or a checkpoint reads it | Every view references the exporter that the pool watches |
| A download process writes an abandoned step into the snapshot | Each step has its own file, and the byte count must equal the file's size |
| Header repair accepts a torn entry | The corrected header needs its checksum, and the record and the batch need theirs |
| Deferred attention gradients are wrong for some options | 150 random `nn.MultiheadAttention` configurations were within 4e-7 of autograd |
| The gradient norm depends on the core count | Its partial sums depend only on the element count |

No change to an existing fault or simulation test lost strictness: they are renames, a shared command runner with the
same timeout, and added assertions. `tests/fixtures/v1` was rewritten for the unreleased update kernel's bits.

Two limits remain. `log resubmit` cannot tell that it got fewer than a majority of the old directories. A disk that
hangs for longer than the export's timeout fails a multi-process export with a message about the stages' members.

### The repeat on the last commit

The third auditor ran all of these at `39cf15a`, each once. None had a violation, and each run of `benchmarks.audit`
detected its 27 mutations. Seeds 101 to 103 had passed during the review.

On one machine of 8 cores. Seeds 207 to 209 have the stages of 48 MB:

| Seed | Steps | Calls | Faults | Terms | Exports checked | Longest planned stall, s | Longest other stall, s |
|---|---|---|---|---|---|---|---|
| 201 | 1080 | 5565 | 61 | 7 | 29 | 0.54 | 8.65 |
| 202 | 858 | 4416 | 70 | 10 | 29 | 0.18 | 8.54 |
| 203 | 1180 | 5854 | 63 | 9 | 33 | 0.54 | 7.52 |
| 204 | 972 | 5025 | 67 | 9 | 25 | 0.54 | 8.96 |
| 205 | 1241 | 6012 | 78 | 12 | 25 | 0.74 | 6.85 |
| 206 | 1009 | 5214 | 82 | 12 | 28 | 0.52 | 7.48 |
| 207 | 282 | 2919 | 53 | 10 | 33 | 2.23 | 7.23 |
| 208 | 288 | 3028 | 60 | 8 | 30 | 1.21 | 4.88 |
| 209 | 285 | 2959 | 51 | 8 | 34 | 1.96 | 5.31 |

On separate virtual machines: 24 servers of one core and 3 coordinators of two, in three sites, with round trips of 5, 12
and 20 ms, 2 ms of jitter and 0.1% loss. The client's links had no added delay. A power loss dropped unsynced writes. The
faults had fixed times, and about half of the single servers were drawn at random. Such machines differ in speed by up
to a factor of two, and their traffic uses their cores.

| Run | Seed | Size | Result |
|---|---|---|---|
| `no_faults.toml` | 211 | 310 steps | One term, no demotion, and a longest stall of 0.03 s |
| `random_faults.toml` | 212 | 490 steps, 3 exports, 39 disks read after a power loss | The stalls below |
| `benchmarks.audit record`, with 23 servers and 4 stages of 36 MB | 213 | 536 steps, 5354 calls, 8 terms, 22 exports, 21 drains. Power losses of 6 servers, each coordinator, each site and, twice, everything. 3 partitions and a destroyed server | Commits were 12.4 and 14.1 s apart when everything lost power for 3 s, 6.7 s when the client was on a minority side for 6 s, and at most 3.4 s otherwise |

| Fault in `random_faults.toml` | Stall, s |
|---|---|
| Power loss of one server, 8 times. 7 were holders, 5 of them in a leading replica, and one was cut off first | 0.01 to 0.04 |
| A destroyed holder | 0.06 |
| Power loss of a follower, twice | 0.01, 0.04 |
| Power loss of the leader | 0.86 |
| Power loss of a site: 8 servers and a follower | 0.48 |
| Partition of the leader's site, and a one-way partition | 0.96, 0.78 |
| Power loss of everything | 9.6 after the return, 13.3 in all |

Steps ran for 0.24 s of every 0.5 s, and the fault times were multiples of that period. So the single power losses
all fell at the same phase, about when a step starts, and their stalls are not the worst case.

The recorded run logged `worker_ahead_of_store` twice, which can mean that etcd lost commits. Both came from a deposed
leader at the end of its partition, and it stepped down within 14 ms.

## Audit of 0.5.0

Another model that wrote none of livestage listed the promises again from the requirements and the manual, and wrote a new recorder and checker, which are not in the repository.
Its replay loop uses the product's executor and the step function of `benchmarks/audit`, and takes a split's new state from `livestage replay`.

| Promise | A record falsifies it if |
|---|---|
| P1: two copies | A stage has fewer than two voters that ran between the batch's submission and its commit |
| P1: no lost commit | A loss or hash that a client read differs from the final log, also after all disks but one holder's per stage are erased |
| P2 | Step numbers or hashes do not chain, the replay loop gets another digest, or `livestage replay` and the last export differ in a byte |
| P3 | An export's weights are not the loop's at its step, or that step is older than a commit seen before the request |
| P4 | Clients see no commit for 5 s in a drain or join, or for 30 s after a crash, or after the return or `recover` that ends a halt |
| P5 | A step commits while a stage has no copy, or status does not name the stage, the step and a last holder |
| P6 | An acknowledged step has other bytes, a producer's numbers skip or repeat, or a batch applies no update without a rollback |
| Repeats | A repeat gets another step or a conflict, or other bytes or a skipped number are accepted |
| Cursors | `get_producer` returns less than was acknowledged, more than was sent, or another batch's cursor |
| The feed | The log lacks a row, or has one twice, changed or out of order, after kills, rotations, lost state files and a restore |
| Predictions, forecasts | A result is not plain PyTorch's on the weights of its one step, or a prediction's step is older than the request |
| Status, commands | A read is older than the request, a term has two leaders, or a learning-rate scale starts at another step than it returned |
| Drains, joins | A drain misses its deadline, or erasing a released server breaks another promise |
| Rollbacks | The step's digests are not those of the restored step, or the `--retrain` batches are not trained once each |
| Splits | The weights change, or the stage count changes outside a split's step |
| Backups, restores | The restored job lacks a commit or a batch from before the backup's start, or a cursor is outside the backup's duration |
| Errors | A node or the feed exits, a client raises an undocumented type, or a command also fails when it is repeated |

Joining with a token, trims, successors, two histories, S3 and unsynced writes are not audited here.

### Runs

Each has 12 workers and 3 coordinators with etcd on four shared cores, links of 100 Mbps, `update_delay = 1`, `"auto"` shards, int8, 2-bit gradients and about 1 MB a stage. Four producers abandon a quarter
of their calls, beside exports, predictions, and the feed or `forecast --follow`. The 32 faults of a run are kills with kept, old, empty and damaged disks, freezes, partitions, a CPU throttled to 20%
and a busy competitor. A rollback, a split and a backup each get a crash, and the fleet is then erased and restored.

| Commit | Seed | Model, `priority` | Steps in the lost and the restored log | Calls | Load average | Longest planned stall, s | Longest other stall, s |
|---|---|---|---|---|---|---|---|
| `93578103` | 101 | Rows, idle | 368, 625 | 3,104 | 75 to 146 | 2.8 | 15.7 |
| `93578103` | 102 | Forecaster, idle | 380, 625 | 3,693 | 82 to 144 | 2.9 | 16.0 |
| `25d7bcb2` | 103 | Forecaster, normal | 404, 902 | 4,279 | 81 to 174 | 1.2 | 6.9 |
| `25d7bcb2` | 104 | Rows, normal | 477, 998 | 4,044 | 77 to 173 | 1.0 | 15.4 |
| `e4148680` | 105 | Rows, idle | 393, 743 | 3,167 | 53 to 85 | 0.7 | 13.7 |
| `e4148680` | 106 | Forecaster, idle | 594, 929 | 4,819 | 56 to 83 | 1.4 | 16.1 |

No run had a violation. A stall includes a normal step. Each run also alters its record in 31 or 32 ways, of 33 in all, and each alteration adds a violation of the expected check.

### Findings

- **Three reports were errors of the checker.** It counted a kill after the restore against a step before it, and expected an update from the empty step of a cancelled split. In seed 104, it expected a halt of 9 s after all
  holders of a stage were killed. The job halted for 1.6 s, and then a spare that had held the stage 2 s earlier rolled its disk forward, to the digests of the replay. That case now requires a halt, and no commit before the spare is a holder.
- **The stalls over 9 s all follow a split.** A restarted worker then imports PyTorch for the new revision, instead of inheriting it from the testbed, and up to 12 do so at once on saturated cores. I first suspected the 10 s timer of `Reruns`, but
  logging its inputs showed learners that had no executor yet. Idle survivors then took 1 s a step, which was no timer either: at normal priority they took 0.2 s.
- With shards and only starved spares, a drain took 56 s of its 60 s, without a stall. And outside a CPU cgroup, inference took 50% of training's core, not 14%. The manual now says both.

| Reviewed commit | Trial | Result |
|---|---|---|
| `955a248e`, one copy behind an uplink | Simulator: 2 to 5 holders, 14 to 55 s of notice, shared or separate uplinks, 22 cases with and without the rule | No stage is lost, against 11. With five leavers and 55 s, only one copy ends in time although two would fit, and the forecast after 2 s names no risk |
| `fde78b0c`, starved holders | A competitor on one of five holders' core, three times each | Commits at most 1.5, 0.5 and 0.5 s apart; 4.2, 0.7 and 4.1 s without the detection |
| `2c494d53`, when an executor gives way | A competitor beside a last holder, a killed executor, the spares of a drain, and an update | Commits at most 2.9 s apart. The competitor kept 83 to 93% of a core that other processes used too |
| `7f771c0c`, the repeated opening request | Replies to the client dropped for 0.5 to 2.5 s, four times each | No new attempt, against two without the repeat |
| `c3ce0ed4`, `0da9d06e`, the feed's cursor | 142 random histories with a small cursor, deleted files, and lost or old state files | No repeated or skipped row, and no changed type or order. 73 ended in a refusal, each with a schema or positions that the cursor had no room for |
| `e4148680`, write errors | Read only | No fault found |

## Seeds and the soak on the release

The 20,050 seeds ran in groups over 23 ranges: 1,240 at `51238e85`, 2,460 at `955a248e`, 4,060 at `78123802`, and 12,290 on the source of `e4148680`.
Seeds 1003758000 and 1004762544 missed the simulator's 120 s for regaining all holders. Both stages have eight, which keep falling behind and rejoining while commits continue. The first also fails at `2fe1688b`.

In the soak, 99 pauses, 100 link drops and 186 kills took effect. Thirteen further kills of the leader did not, since they exclude the coordinator that is never restarted.
Each worker that was never restarted gained about 4 MB once, near step 10,000, and was flat before and after. The coordinator gained 1 MB after step 3,000.

A full run of the tests at a load average of 130 found one bug: a checkpoint's write error hid the later one of a step record, which is the one that stops votes.
It also caught a cleanup of the forecaster's options module, which changed the code digest and would have halted every released forecaster job. The upgrades on real processes found that first.

## Runs on earlier commits

| Check | Commit | Size | Result |
|---|---|---|---|
| Simulator | `10bbc0a` | 100,000 small seeds, 512 at 240 servers, 48 at 1,000 | No safety violation. Four runs missed P4 and six did not regain their holders; each cause is fixed and has a test |
| Simulator | `5ef02b1`, `5a774db`, `73291b2`, `9ea0efd` | 5,750, 14,950, 3,300 and 3,600 new seeds over all six ranges | No safety violation. Three runs missed P4, and one left a temporary file |
| Scenarios `evening_reclaim` and `full_size_handoff` | `b17ced2` | 240 servers and 190 steps; eight servers with 1.5 GB a stage | No violation. Longest stalls of 0.89 s and 0.29 s |
| A crash of 40 of 240 servers | `b17ced2` | 85 steps on 32 cores | No violation; longest stall 0.78 s |
| `tests/faults --sharded` | `3f7fd1d` | 47 tests, four at a time | All pass. A sharded step takes twice the CPU time, so an overloaded machine falls behind their feed |
| `benchmarks/soak.py` | `b40cb83` | 20 minutes, 8,010 steps, 175 faults, 16 exports, on 10 cores | No violation and no growth; longest stall 2.4 s. Eight further kills of the leader were reported as not exercised |
| An independent record of requests, with its own checker | `73291b2` | 19 runs, 14,923 steps, 84,688 requests, 537 faults and planned changes, with and without shards | No lost step or wrong result. Four restarts took 35 to 50 s at load averages of 80 to 140, and 8 to 12 s on idle cores |
| Upgrades from `88917a0`, `ac6e081`, `5548648` and `4c704af5` | Builds of 0.5.0 | 11 fleets, some with crashes during the upgrade; 11 feeds of rows and of series from each release | All continue, repeat no row, and replay to the same bits. `88917a0` stored no pending rows, so those of a deleted file are lost |
| An independent record of requests with cursors, with its own checker | Builds of 0.5.0, two runs at `0283cc17` | 5 runs, 1,860 steps, 68 faults, with and without shards | No lost batch or wrong result. Three stalls exceeded 35 s on saturated cores, none at that commit |
| `benchmarks/audit` on one machine | `72b7b08` | 3,446 steps: `faults`, `operator` and `histories` with two shards, 4 bits and int8, and `revisions` | No violation. The longest stall was 10.4 s, after a killed `rollback` command |
| `benchmarks/audit` on separate machines | `39cf15a` | 26 machines, 536 steps: power losses of servers, sites, coordinators and everything; partitions; a destroyed server | No violation. Commits were at most 14.1 s apart, when everything lost power for 3 s |
| `benchmarks/machines/random_faults.toml` | `39cf15a` | 27 machines, 490 steps, the same kinds of faults | No violation. Stalls of 9.6 s after everything lost power, 0.06 s for one server, and at most 0.96 s otherwise |
| `benchmarks/machines/no_faults.toml` | `39cf15a` | 27 machines, 150 s | No failover or demotion; longest stall 0.03 s |

The separate machines had round trips of 5 to 20 ms, jitter and 0.1% packet loss. Three of them were coordinators.
