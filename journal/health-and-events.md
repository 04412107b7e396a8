# Health, and the event history

## One definition

Health was decided four times: by the job's state for `--check`, by a chain of `if`s for the summary, by PromQL for the alerts, and by
JavaScript for the dashboard. None saw etcd, or a coordinator's log. Now one pure function turns facts into conditions, and the other
places only display them. An alert rule says for how long a condition may last. A test runs the metrics of every kind of condition through `promtool`.

Three cases had no obvious severity.

- **Fewer holders than configured.** The default is five, so a trial with four workers would never pass `--check`. Comparing with the
  lowered target instead showed "2/2" in green after servers had died. The rule is now: a warning if the registered workers, live or not, would
  be enough, and a notice otherwise.
- **No batch.** A feed of 10-minute data is idle most of the time. The limit is three times the longest recent interval between commits.
  That is a notice from 30 s, and critical from 15 minutes.
- **A stuck step.** The leader's own timer restarts with each generation, term and copy, because it triggers repairs. Health has a timer that only
  a commit, a pause or an empty queue restarts, and followers keep it too.

## etcd

A transaction shows only that some majority works, so each coordinator probes every member once a second. Comparing Raft indexes would need a
threshold that depends on the write rate. A linearizable read needs none: a member serves it only if it reaches a leader and has caught up.

Two false reports appeared in real runs, both "etcd has no majority".

- When etcd's leader was frozen, the read failed on *all* members, since the leader changed meanwhile. The probe now repeats the read for 2.5 s.
- A fleet's first leader reported a probe from before etcd had started. A leader now probes again before it answers with such a result.

Under `NOSPACE` the leader cannot renew its lease, so there is no leader to ask. Followers therefore evaluate the same function on the facts
that they have, and give the result in `/v1/leader` and in their metrics. `maintenance/status` lists the alarms of all members.

## Safe to stop

A node that died just before the question still looks alive. The answer therefore waits for two failure-detection timeouts and a new probe.
A lock that reserves the permission was not built: it needs an expiry, and one command can already name all nodes.

## Where events are stored

| Option | Against it |
|---|---|
| In commit records | A halted job commits nothing, and the records are hashed |
| A file on each coordinator | A second replication protocol |
| In the leader's transactions | Larger commits, and followers could not write |
| Separate keys of the metadata store (chosen) | Lost with the store. The job does not depend on them |

Events are the difference between two statuses, and not calls in the leader's code. The last observation is stored with them, so a
new leader repeats nothing. It presumes all workers live, so in its first 4 s nothing counts as recovered. The cost of sampling is that a state
shorter than the interval is absent: a drain of 0.1 s shows as its release only.

## The loss curve

The dashboard reads at most 256 points of 16 steps from the log, at strides that are powers of two, so that cached points stay valid while the head
advances. For 1,300 steps the first request took 112 ms and the next 2 ms. Beyond 4,096 steps the curve is a sample, and can miss a single spike.

On 240 real workers and 24 stages, across drains, crashes and a failover, redrawing the stages took 3 ms. That run also showed the advice to
start servers beside 156 idle spares, during the time that a stage waits for a crashed holder's return. The advice now counts the spares.

## The conditions and their thresholds

| State | Meaning |
|---|---|
| `starting` | No step is committed, and some stage has fewer than two holders |
| `running` | Steps commit as batches arrive |
| `paused` | An operator paused the job |
| `degraded` | A stage has one live holder, so [commits wait](../docs/operations.md#degraded) for a second copy |
| `unresponsive` | The leader hears no holder of a stage. This becomes `halted` after 3 s of silence, unless another coordinator hears more workers |
| `halted` | See the [runbooks](../docs/operations.md#runbooks). No committed step or acknowledged batch is discarded |

| Severity | Condition | When |
|---|---|---|
| critical | `halted`, `stage_unresponsive`, `degraded` | The job has that state |
| critical | `step_stuck` | The next step has taken three times the usual time, and at least 5 s more. 15 s if the leader has measured no step |
| critical | `coordinator_majority_lost`, `store_majority_lost` | [No majority](../docs/operations.md#no-leader) of the coordinators, or of etcd, answers; or no majority of the coordinators can write to disk |
| critical | `store_alarm` | etcd [refuses writes](../docs/operations.md#an-etcd-alarm) |
| critical | `store_behind`, `log_unavailable` | The running coordinators [may lack acknowledged data](../docs/operations.md#acknowledged-data-is-missing), or the job has [two histories](../docs/operations.md#two-histories); no live coordinator's log has a committed step |
| notice, then critical | `feed_idle` | No batch for 30 s, and for three times the feed's period, also before the first batch. Critical after 15 minutes, and 1.25 times the longest recurring interval |
| warning | `store_member_down`, `store_member_lagging` | An etcd member does not answer, or serves no linearizable read that a majority confirms, within 2.5 s. `store.endpoints` must list every member |
| warning | `store_link_down` | Two healthy etcd members have no peer connection. etcd takes about 30 s to notice dropped packets |
| warning | `store_member_diverged` | An etcd member's contents differ from the majority's. The coordinators do not use it, and it counts toward no majority: [replace it](../docs/operations.md#an-etcd-member-lost-its-disk) |
| warning | `coordinator_down`, `coordinator_refilling`, `coordinator_disk_problem`, `log_damaged` | A coordinator is silent, or lacks a complete, writable log and queue. A write that has not returned for 10 s counts as failed |
| warning | `coordinator_disk_filling` | A coordinator's free space is under seven times what its log grew in the last 24 hours |
| warning | `snapshot_failed` | A coordinator has no space for a [snapshot](../docs/operations.md#automatic-snapshots), or three attempts in a row failed |
| warning | `backup_overdue` | The newest [backup](../docs/backups.md#retention-and-alerts) is too old |
| warning | `coordinator_changing` | A [change of the coordinators](../docs/deployment.md#change-the-coordinators) is unfinished |
| warning | `coordinator_link_down` | A live coordinator reaches fewer than two holders of a stage, no healthy etcd member, or not every live coordinator |
| warning | `low_redundancy` | A stage has fewer live holders than configured, although enough workers are registered and not revoked, or has them all on one of several hosts, or in one zone while another has a spare |
| warning | `drain_at_risk` | A draining server has no replacement before its deadline |
| warning | `worker_problem`, `worker_quarantined` | A live worker refuses the job, cannot be dialed by its peers, has a disk error or a write that has not returned for 20 s, keeps failing to read a file, shares its name with another process, failed a migration or gave a wrong result |
| warning | `starting`, `non_finite_step`, `backlog_high` | The job is starting; the last update was not applied; the queue is over 80% full, in batches or in bytes |
| warning | `certificates_expiring` | They need a [renewal](../docs/security.md#renewing-certificates) within 90 days |
| notice | `slow_holder` | For 10 s, at least half of the commits waited for one holder. The message has its name and the mean wait |
| notice | `paused`, `fleet_too_small` | The job is paused; too few workers are registered for `holders_per_stage` |

An interval *recurs* if the last 512 steps have it twice, within 20%. The feed's period is the longest interval, up to the longest recurring one,
for which those of half to all of its length occur five times, or take 90% of the time outside longer ones.

| The page shows | When |
|---|---|
| `loading` | The job is `halted`, but restarted holders are reading every missing stage from their disks. `halt.loading_stages` lists those stages |
| `idle` | No batch has arrived for 30 s, even if that is within the feed's period |
| `awaited for 20 s more` | A stage waits for an offline server before it starts a copy. This is the worker's `replacement_delay_s` |
| The whole run's curve | Also after a [trim](../docs/operations.md#the-log), unless the metadata store was lost since |
| A step's own time, without the wait for its batch | To within 0.1 s, for the last 65,536 steps since the leader's process started |

The history has drains, crashes, returns, migrations, commands, elections, stalls over 1 s, periods of over 7 s without a
leader, and the start and end of warnings, critical conditions and an idle feed.
The newest 20,000 events are in the metadata store, so they outlive restarts and leader
changes, but not the loss of the store. The leader samples its status every 0.25 to 2 s, depending on the size of the fleet,
so a shorter state can be absent. The nodes' [logs](../docs/operations.md#metrics-and-logs) have every transition.
