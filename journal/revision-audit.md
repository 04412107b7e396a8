# Audit of updates and rollbacks

A model that wrote none of livestage added the group `revisions` to the [audit](promise-audit.md). One job of 3 stages on 15 workers
gets new code, a library upgrade, a second shard, rollbacks, a replacement of the leader's host, and a `recover`. Updates and rollbacks
overlap drains, and a SIGKILL of holders, the leader, the command or all nodes. SIGKILL keeps unsynced writes, so it is no power loss.

| Promise in docs/updates.md and docs/operations.md | Check |
|---|---|
| The old revision or the new one, from the printed step | Each logged revision equals one sent job file, and the audit's own loop replays all stages with it |
| An update that cannot work changes nothing, and says why | Another `stage_count`, other shapes, and a library that the workers lack |
| The schedule continues at the number of updates, which a rollback restores | Each step's rate in the replay against the audit's own count |
| A rollback restores all stages, skips only queued batches, and retrains the chosen ones | The log's digests against the replies |
| A planned change stalls at most 5 s, and a crash 30 s | Intervals between commits |
| `recover` starts from an automatic snapshot | It runs without the environment of revision 1 |

The runs do not cover `spike_factor`, `validate`, tied parameters, trims or full-size states.

## Faults found

1. **A cancelled rollback undid the skips of the previous one.** The store has one rollback. If a second began while the first one's
   skipped steps were committing, and its command then ended, the job trained on the rest. It now waits for them. Found by reading.
2. **A scheduler that an update adds starts at position 0**, because only a scheduler stores the count. After three steps, the weights
   differed by 0.014 from plain PyTorch with the documented position. The manual now states this.
3. The audit's own decoder expected padding in 32-bit gradient slices.

## Runs

With `--step-period-s 0.15`, on a shared host. In seeds 1 and 2, the library upgrade overlapped a crash instead of drains.

| Seed | Steps | Longest planned stall, s | After a killed `rollback`, s | After a kill of all nodes, s |
|---|---|---|---|---|
| 1 | 1756 | 2.55 | 10.9 | 14.5 |
| 2 | 1566 | 1.98 | 11.0 | 17.0 |
| 4 | 1616 | 1.65 | 10.4 | 23.7 |

The checker first reported two correct behaviors: a refused read from the removed coordinator, and the step without rows that a
cancelled rollback of an idle job leaves. With those allowed, the saved records have no violation.
