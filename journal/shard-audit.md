# Audit of shards, int8 and the history commands

Written by a model that wrote none of livestage. Shards had run mostly in the simulator. The
[first](promise-audit.md) and [second](operator-audit.md) audits list the older promises, whose checks all apply here too.

## Promises and checks

| Promise | Check |
|---|---|
| The weights depend on the job file, never on the fleet | step plans: each step has the job's shards and number formats. P2 replay: the audit's own loop, which runs the shards in reverse order, gives every state digest and every sum's digest. `tests/faults/test_shards.py` compares three fleets and a replay |
| The update is the whole batch's, and few bits add noise but no bias | gradients: every 16th step runs again, unsharded in float32, and is compared with the decoded sums |
| Uneven and empty shards work | A fifth of the batches have 1 to K + 1 rows |
| Two disks rebuild each committed step, from records that have only sums | P1 two copies, removals |
| Any one holder suffices, also lagging and after a power loss | `keep_one_holder`, `tests/faults/test_shards.py` |
| Only a worker that miscomputes is blamed | quarantines: none, since the audit flips no bit in memory |
| A slow batch is reported, left running and skippable | faulty batches. false halts now rejects a halt at a hung batch |
| No timeout lets coordinators count without workers | boots: nothing is acknowledged in 12 s, on current, old and empty disks |
| `start` overrides that | `start_without_workers` |
| Two histories are reported, the chosen one loses nothing, and `carry-over` adds each other batch once | `fork_from_old_images`, `fork_from_empty_disks`, on etcd: exit codes, P1, P6, forked batches |

The audit shares the executor and the codec's decoder with the product. Not audited: the speed targets, validation loss,
`check`'s recommendations, the feed, and flipped bits in pieces and sums, which only the simulator injects. SIGKILL keeps unsynced writes.

With 2 bits, int8 and 16-bit boundaries, 54 comparisons gave losses within 0.05%, projections on the exact gradient of
0.989 to 1.011, and a median relative error of 0.50.

## Faults found

None lost data or gave wrong weights. These three are fixed:

| Fault | Found by | Cause |
|---|---|---|
| A batch that is slow in one shard was interrupted after 20 s, and halted the job | `hang_batch`, seed 3 | A stage was slow only if all holders were. Spares that the stuck step brought in were idle. Now one shard's holders suffice |
| One hung executor stalled step after step, 4 s each | `each_holder_is_the_only_survivor_in_turn` | The leader restored the planned assignment once the further votes had arrived, before the commit, and so avoided nobody. 14 of 24 simulated cases had it, and 1 after the fix |
| Hung executors in two adjacent stages, without spares, stopped commits for over 30 s, with a false `model_error` | `lagging_survivors_in_adjacent_stages` | The two stuck stages took each other's working holders, 101 times in 25 s |

My first guess for the second, a fallback to all holders when too few are preferred, changed none of the 24 cases.

Two etcd members that are created anew beside a third with the old data can leave no majority, with the message "etcd has no
majority". The manual has all three emptied, and `fork_from_empty_disks` now does that.

Three more were fixed after the audit, not by its author:

| Fault | Cause | Fix |
|---|---|---|
| Seed 4 emptied the other coordinators 0.4 s after `history choose`, and no leader started | The choice was only in memory until the next takeover or write | The reply waits for the store and the coordinator's disk. An idle leader writes for it |
| In seed 4, a pause that waited through the fork was refused with "it was used for a different command" | Both histories had the term, and counted its tickets from 0. An equal command would have got the other's receipt | A term's tickets start at a random 31-bit offset. A higher term after the choice would not help, since both tickets precede it |
| `copy_that_outlasts_the_timeouts[4]` published a copy whose records had expired, and then a second one | The comparison after a round took 0.5 s without an offer to mean that the records exist. This is inferred: in the one traced run, they came at once and the test passed, but earlier offers were up to 2 s late | Unless the copy is urgent, it waits up to 3 s for the first offer |

Open:

- A rerun that the leader ended after 0.13 s made four holders of other stages reload their checkpoints.

## Runs

The host's load average was 40 to 135 on 32 cores, so steps often took longer than their period.

| Run | Result |
|---|---|
| Two shards, int8: seed 1 `histories` (4 bits), seed 2 `faults` (2 bits) | No violation in 375 and 298 steps |
| Seed 3 `operator` (4 bits) | Only the slow shard, in 686 steps. `hang_batch` passed after the fix. The first fix let the report lapse, so the skip was refused |
| One shard: seed 4, `histories` and four other episodes | Only the refused pause, in 595 steps |
| `quick`, `lost_stage` and `last_holder` with two shards, int8, 4 and 16 bits | No violation |
| `tests/faults --sharded` | 29 of 42 at first. Eleven more passed, in up to five runs, after the fixes, the setup changes below, and with free cores |

Besides the slow copy, `each_holder_is_the_only_survivor_in_turn[lagging]` did not pass in the audit: it timed out at about one step
a second. With less load, it failed on its own precondition: the survivor had the record of the blocked step, and
so lagged by two steps, not three. It passed with the longer block below.
A migration test once failed because the copy's first source was not the leaver.

## The fault tests with shards

`--sharded` keeps every assertion and limit. These parts of the setup differ, because the tests' preconditions did not hold otherwise:

| Difference | Reason |
|---|---|
| Twice the holders where a test has a spare and under four holders, or flips a bit | The spare would become a holder. See [the later changes](sharded-fault-matrix.md) |
| A lagging survivor is blocked for one more step | It can store the blocked step's record, which needs only the sums |
| A replay is stopped at its update, not in a pass | A sharded record has no passes |
| 32 bits and a wider layer in the disk tests, 8 bits in the test of a slow copy | They need step records as large as the unsharded ones |

## Changed tests since ac6e081

I read every modified or deleted line of `git diff ac6e081 1e8730e -- tests benchmarks/audit`, and of the history checker.

| Change | As strict? |
|---|---|
| A hung batch expects `slow_stages`, not a halt (simulator, executor test, audit) | Yes, for the new requirement. The 30 s stay, and both tests forbid a halt. The audit still accepted a later halt; now it does not, which is how it reported the first fault. The hung call's traceback is no longer reported or asserted |
| Four cases of a second id 72 hours later, and `lane` as 36 ones and 36 twos, are removed | **No.** These files were refused, and now load as one series. The new rule requires it ("a column divides series only if it is plainly an id, or grid slots repeat without it"). I ran all five: no value is averaged or lost, and the printed roles show it. `test_column_roles.py` asserts the new reading |
| The `dots` date has a four-digit year | Yes. The old file is refused as ambiguous, with the option to pass |
| `LocalCluster(stopped_nodes)` leaves those workers out of the coordinators' list | Yes. It changes only the first start, before any fault |
| `test_version_1.py` starts all nodes, not only the coordinator | Yes. A coordinator now waits for workers, and the assertion is the same |
| Three mutation targets in `test_rollbacks.py` | Yes. Same scenarios and violations, for code that moved. One mutation is new |
| 5 s instead of 20 s in `test_events.py` | Yes for the events: 20 s is now an outage, which has its own test. `"after 5"` also matches 50 s |
| The simulator's and the history's checkers for shards | Unchanged for one shard. With shards, a vote is compared without `forward_output`, and each piece and sum must have its computations. The history checker cannot compare adjacent stages' tensors, which the log lacks; its replay does |
| `two_faults` from 60 s to 30 s, a cut link from 1.0 s to 0.2 s, the coordinators' invariants | Stricter |
| `test_subscription.py`: a broken link is left within 160 or 400 ms | Stricter. The lower bound moved to a test with a long round trip |
| The estimates' test moved to `test_estimates.py` | It lost one assertion, that a saturated job has no migration time. It is no fault test |
| Seeds below 1,000,000 and the simulator's fault draws | Unchanged for one shard |
| One row format in `test_feed.py`; imports, renames and further parameters | Yes. The row now repeats a slot, as the new rule requires |

## The audit of the final source

Written by a second model that wrote none of livestage, nor the text above. The runs were at `234c454`, with new seeds, at a load
average of up to 41 on 32 cores. Seed 11 had two shards, 4 bits and int8. Each run has 27 checks, and detected all 59 alterations of its record.

| Run | Steps | Longest checked stall | Result |
|---|---|---|---|
| Seed 11 `faults` | 360 | 4.9 s; planned 1.1 s | No violation |
| Seed 11 `histories` | 439 | 3.3 s | No violation |
| Seed 11 `operator` | 1,311 | 4.1 s | **One violation:** no export succeeded during the halt of `kill_batch` |
| Seed 12 `faults`, one shard | 463 | 7.8 s; planned 0.5 s | No violation |

### A head that applied no update could not be exported

The export failed after 60 s with "no member of stages [0, 1, 2] serves step 316". That step was not finite, so the executor kept
its parent's image. `StateKeeper.set_settled_state` compared only the images, and so still offered version 315. Any later
update hid this, so it needed a halted, paused or idle job. ac6e081 has the same line. No data was lost, and the older file was unchanged.

My wrong guesses were leaked pins, two concurrent exports, and the killed executor. A run of only `kill_batch` failed once in
14 halts, with no offer from any stage. In both failures, the head's state digest equaled its parent's. One batch in 100 is not finite.
`test_export_of_a_head_that_applied_no_update` reproduces it without shards, and passes once the versions are compared too.
With that change, seed 11 had no violation in `operator` (1,377 steps) and `faults` (473). A seed does not fix the timing, so only
the test shows that the cause is gone.

### What the checker covers

Each of P1 to P6 has a check, and each check has an alteration that makes it fail. Every test that the tables of
`docs/guarantees.md` name exists. These parts of that page are left to the tests and the simulator:

| Promise | Not audited |
|---|---|
| P1 | Loss of unsynced writes; a cloned holder. Every step's voters are checked, but disks are rebuilt only in some episodes |
| P2 | Flipped bits in memory or in transit; a trimmed log; a refused fingerprint; other CPUs; the incident after a repair |
| P3 | A killed export, or one to a full disk. A failed export is accepted, except at a faulty batch and at the end |
| P4 | Drains on short notice; slow holders; cut links between two whole stages; states over 0.6 MB. After `overlap_faults` and `isolate_leader_with_clients`, the 30 s start only when the faults end |
| P5 | `livestage recover`; the 3 s to a halt; whether the last holders are the right ones; acceptance of batches in a halt |
| P6 | The sync on a majority, which is only inferred from lost disks; `log resubmit` |
| F1 to F13 | F1, F3, F4, F8, F9, F11 and F12 |

### Changed tests since 4db0a0f, and the setup of `--sharded`

No checker changed since 4db0a0f. Without `--sharded`, no limit, timing, workload or seed in `tests/faults` changed since ac6e081.

| Change | As strict? |
|---|---|
| `keep_only` blocks a survivor for one more step with shards | Yes. The asserted lag of three records and the 30 s stay, and the survivor has at least as much to catch up. Both tests of lagging survivors passed with `--sharded` in one run |
| `test_racing_replicas.py` replaces `test_following_replica.py` | It tests the routing rule that replaced the old one, and no promise. It still forbids a stuck stage with slow holders, but no longer at 0.02 s a step |
| The steady state counts the setup's holders, not the status's target | Yes. The status's target falls with the fleet, and the setup's does not |
| Sizes and bits of the disk tests and the slow copy | Yes. The assertions stay, and one shard ignores the bits |
| A replay is stopped at its update | Yes. The crash still interrupts a replay |
| Twice the holders for a flipped bit | Yes, with two and three holders a shard |
| Twice the step period | **A lighter workload.** The compute load stays, but half as many steps pass during a fault or a copy |
| One computation a shard in tests with a spare | **Not the default setting.** Those tests, which include the crash phases, do not cover two computations. The audit, `test_shards.py` and the simulator do |

The last two were [removed later](sharded-fault-matrix.md).
