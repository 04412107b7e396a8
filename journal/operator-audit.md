# Audit of the operator's actions

The [first audit](promise-audit.md) passed on a product that lost 600 steps to a rolling disk swap. It injected faults, but
never acted on what the product told it. This one was also written by a model that wrote none of livestage. It destroys a
node as soon as a command allows that, and compares statuses with the outages that it caused.

```sh
.venv/bin/python -m benchmarks.audit run OUTPUT --seed 1 --episode operator   # 205 to 257 s
```

## Promises and checks

P1 to P6 apply throughout, with the first audit's checks. The other promises are from docs/operations.md and docs/api.md.

| Promise | Episode | Check |
|---|---|---|
| Once `status --check` or `safe-to-stop` exits with 0, a coordinator's disk may be replaced | `empty_disks_by_status`, `empty_disks_by_safe_to_stop`, with refills at 12 Mbps | removals: both other logs have, in their files, the head from before the first swap |
| A host with an old image loses no batch and undoes no command, also while another host is down | `restore_host`, `restore_host_in_outage` | P1, P2, P6, command replies, revocations |
| A lost or rolled-back etcd is rebuilt in the same job, with or without a restart | `lose_etcd`, `roll_back_etcd` | The same, and P4 |
| A command takes effect once, at the step of its reply. A repeat gets the first answer | Always: three attempts within 20 s, and requests without a ticket that are withheld for up to 4 s | command replies: the log's commands are exactly those that the answers imply |
| No command undoes a later one | The same, and a late pause, resume and uncordon | command order, which also rejects a refusal without a later command |
| A cut-off leader reports no halt, and only a halted step can be skipped | `cut_leader_from_workers`, with continuous skips | false halts, faulty batches |
| A released server is safe to take, even if the other holders have just died | `drain_after_crashes` | removals: two other disks rebuild the head |
| `safe-to-stop` counts only nodes that answer after the request | `stop_after_crashes`, `stop_etcd_member`, and random requests | removals, safe to stop |
| A batch that raises, hangs or kills its executor halts its stage within 30 s, allows an export, and yields to a skip | `raise_batch`, `hang_batch`, `kill_batch` | faulty batches: exactly those steps are skipped |
| Healthy means that no coordinator, etcd member or holder is down, and no step is stuck | All. Each must also end healthy | health: 4 s to notice an outage, 19 s for a step, and equal contents on all etcd members |

Not audited: `log resubmit` and successor jobs, `log trim`, `recover`, etcd alarms, renewal, events, metrics, the dashboard,
and receipts older than 2,048 commands. SIGKILL keeps unsynced writes.

## The checks can fail

Each run makes 50 changes to its own record, 23 of them for these checks, and fails unless each adds a violation.
Seed 309 ran a product with five deliberate bugs:

| Bug | Violations |
|---|---|
| A scale's receipt is not found | 83 of command replies |
| A scale may undo a later one | 1,345 of command order |
| No coordinator reports a refill | 2 of removals |
| A dead etcd member is no condition | 14 of health |
| `safe-to-stop` ignores etcd | None: no random request for another host fell within the outage. `stop_etcd_member` now asks, and seed 320 gave 4 |

## Faults found

1. **A restored coordinator never caught up** (seed 301, once). Its etcd member exited 0.1 s after its start. Its copy of the store then stayed
   at the image for 3 minutes, with no error logged. 120 further restores did not repeat it. The suspect is a read of the store that never called
   back, and `9cdb9be` closes the one such path that was found. The cause is not proven.
2. **A new leader listed dead and revoked workers as live**, for up to 5.6 s after every election. It reported the grace period of its
   failure detector as a fact. `791a68e` counts only workers that the coordinator has heard. A coordinator with an emptied disk can hear a revoked one
   before its copy arrives, which seed 309 showed.
3. **A diverged etcd member was healthy** (seeds 307, 311 and 312). After `restore_host_in_outage`, the newest host's member can rejoin without exiting,
   although it has applied entries that the others lack. Every later comparison fails there, so it stayed at revision 612 of 1,496 and served
   those contents as current. Two coordinators later won one term through different members, and both stepped down. No data was lost.
4. **A drain just after the other holders died halted the job** with `stage_lost` for 3.5 s. The retiring server had discarded its state in memory, and
   replayed 199 steps when its retirement was cancelled. No check forbids that: it was read from the record of seed 310, and other runs were not searched.

Faults 2 to 4 are fixed: a new leader ignores revoked workers, etcd's members are compared (store-copies.md), and a retiring holder
gets no view until its retirement ends.

5. **A learner kept asking two crashed holders for step records** (seed 410), which stopped commits for 14 s. Each of 16 prefetched records
   kept the sources that it had started with, and waited for its own timeout of up to 8 s. Sources now follow the view. The failed migration
   then made the job unhealthy for as long as that spare was not needed, so it is now reported only during the cooldown and the next migration.

No run lost a commit or an acknowledged batch, skipped a good batch, or replayed to other bits.

## Runs

3 stages of 3 holders, 3 spares and 3 coordinators with etcd, on a 32-core host with a load average of 25 to 45.

| Seed | Product | Episodes | Steps | Terms | Faults above |
|---|---|---|---|---|---|
| 301 | `3b070e1` | operator | 1,491 | 9 | 1, 2 |
| 302 | `3b070e1` | operator | 1,149 | 10 | 2 |
| 303 | `a7a8731` | two kinds | 684 | 4 | None |
| 304 | `a7a8731` | all | 1,873 | 17 | 2 |
| 305 | `a48a8e5` | operator | 1,352 | 8 | 2 |
| 306 | `a48a8e5` | images and etcd | 1,798 | 14 | 2 |
| 307 | `82f8256` | operator | 1,081 | 10 | 3 |
| 308 | `9cdb9be` | five kinds | 2,308 | 16 | None |
| 310 | `4649bff` | all | 2,106 | 14 | 4 |
| 311 | `4649bff` | operator | 1,272 | 10 | 3 |
| 312 | `40cfdcd` | operator | 1,542 | 10 | 3 |
| 313 | `40cfdcd` | operator | 1,713 | 9 | None |
| 314 | `12f1a90` | `stop_after_crashes` | 1,701 | 11 | None |

## The audit's own mistakes

- It took a request without a ticket as given when its connection opened, and so rejected refusals that such a request had caused
  (seeds 301 and 302). The leader knows only its arrival.
- It required the head on two other disks after `safe-to-stop`. In seed 311 the stopped server had voted for the head, and the third holder had not.
  That holder voted for the next step within 0.6 s. P1 lets a holder lag, so that episode allows `max_lag_steps`. A drain still allows none.
  Seed 310 had the same violation. The lag is inferred, since the disk images were not kept, and ten repeats in seed 314 had none.
- Rebuilding states while the workers were paused took 5 s, and halted the job. It now copies their disks and resumes them first.

## Changed fault tests

All changes since `88917a0`, up to `a71ebf8`. Renames and added assertions are omitted.

| Change | Verdict | Evidence |
|---|---|---|
| A silent source had 0.16 or 0.40 s. Now a crash has no time bound, and a broken link has the step time plus 0.5 s | Weaker | Two of three replicas with a cut link, worst of 10 simulated seeds: a stall of 0.16 s became 0.70 s with 0.17 s steps, and 0.97 s with 1.6 s steps. Crashes stayed at 0.21 s |
| The case of a released source whose successor lags is gone | Gone with its rule | The same polling now covers it, with the same delay |
| The test that the largest batch fits a frame is deleted | Weaker | No test moved 64 MiB. A replacement found a refill at 0.5 MB/s from a disk with 8 ms an operation, which `40cfdcd` addresses |
| The test that a release's deferral ends is deleted | Weaker | Without the 10 s limit, 421 coordinator and simulation tests passed |
| The CSV reader's import rule is deleted | Weaker | Since restored |
| The slow followers' scenario drops pushed batches | As strict | The old scenario no longer detects its mutation, and the new one does |
| The promotion in flight delays more heartbeats | As strict | Both cases fail without the rule |
| Old-generation votes arrive for a halted step | As strict | A running step can no longer be skipped. The mutation is unchanged |
| The promotion's digest mutation also removes the worker's check | As strict | `test_promotion_rules` covers the leader's check alone |
| The six membership rules' cases became the retention floor's | As strict | The survivor scenarios keep their limits, and three mutations are new |
| A lost store is rebuilt, not refused | Stricter | The refusal is still tested, in 8 cases that lose all copies |
| New profile weights move 127 of 460 fixed seeds to another profile | As strict | All 127 pass under their old profiles |
| The slow copy waits for the release again, with two and four holders | Stricter | Release and promotion share 30 s |
| The leak test sums a worker's processes; the bit flip writes to the image's file | As strict | The same margins and assertions |
| Resubmission ignores a rival batch on one of three disks | Stricter | It asserts the exact batches, and still refuses an ambiguous version 1 directory |
| The client's close test starts one worker | As strict | A leader needs a witness, and the assertion is unchanged |

## The rule of `safe-to-stop`

`safe-to-stop` exits with 3, and says why, unless these remain without the named nodes: two holders of their stages, a majority
of coordinators with a complete log and queue, and a connected majority of healthy etcd members. One of those coordinators must reach
such a majority, an etcd member and two holders of each stage, so that it can lead. A node counts only if, after the request, it has
synced a file, reached its peers and its executor, and had the newest step. Two holders of each adjacent stage must reach a remaining holder.
`drain`, its forecast and `change-coordinators` use the same rule.
The command takes 2 s for workers, and up to about 6 s for other nodes or to refuse.
