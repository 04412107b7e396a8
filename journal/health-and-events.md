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
