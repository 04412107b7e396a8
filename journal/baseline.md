# The baseline

The tag `baseline` is commit `7353ece`, the first on which the main job ran to completion: 240 servers, 24
stages at scale 1:100, three etcd members, the Milan traffic data, one 32-core host that other work kept at a
load average of about 35. One run each.

| Scenario | Undisturbed step | Longest stall | Goodput | Violations |
|---|---|---|---|---|
| Evening reclaim | 0.96 s | 0.95 s, when the leader was killed | 100% | 0 |
| 40 servers crash | 1.48 s | 1.28 s | 100% | 0 |

In the reclaim all 46 migrations completed, the longest in 15.6 s, and no stage fell below two holders. A
holder used 0.10 CPU seconds, 374 kB of network and 495 kB of disk per step.

The baseline already has the native matrix multiply and the deferred weight gradients, because they were
built in parallel with the protocol. Their gains are in `matrix-multiply.md` and `stage-step.md`, and do
not appear in a comparison with this tag.

An earlier commit, `03865a9`, kept every promise in the same scenario but ended with a backlog (goodput 83%,
stall 3.3 s), at a load average near 100. `source-switching.md` has what changed between the two.
