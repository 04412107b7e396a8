# Why a step is late

## The problem

With nine of a stage's ten holders busy, nothing committed for as long as the load lasted, while their crash cost 21 s. Six mechanisms judged slowness, each from its own
evidence, and one read `Heartbeat.is_starved`, for one step. To the others, a starved holder computed, and a holder that waited for it was not ready.
So the leader blamed stage 0, and the watchdog reported a model error. Local clusters use `priority = "normal"`, so no test met this.

## The design

`leader/diagnosis.py` reduces each worker's report to one activity: starved, computing, cut off or idle. It adds what takes time or several workers to tell.

| Result | Rule | Read by |
|---|---|---|
| Starved | The worker's own measurement | Shards of all listed steps, layouts, replica order, stream sources, the watchdog, speeds |
| `starved_stages` | Fewer than two hosts with CPU time | Nobody else is blamed, no shard gets further holders, donors leave at once, and the step is no sample of the clock |
| `excluded_names` | A starved spare at once, a member after 1 s | Placement treats it as absent, with the same grace period. Its copy waits, and it is not promoted. It remains a stored copy and a source |
| Unstable | Two outages less than 60 s apart: silence, exclusion or demotion | Placement replaces it by a stable server, and counts it for quorums until then. A starved spare becomes unstable too |
| Delaying | It has its inputs, and casts no vote. One that is cut off counts only while no holder computes | `Effectiveness`, whose clock runs only for these |

This replaced `Effectiveness`'s search for a blocking stage and its tests of readiness, the repair's own reading of starvation, and `are_all_computing`.
`Liveness` still says who is heard, and `LateHolders` which vote was last. The throttle reads the result through the copy queue, since it ignores a deferred copy.

**Exclusion is relative.** It applies only while the fleet has two servers with CPU time for each stage. Otherwise some stage needs a starved holder wherever the others are.
So a fleet that is busy everywhere starts, drains and recovers as before, only slowly, and no placement rule needs a fallback of its own. The same condition is P4's.

**Not reported yet.** A holder does not name the peer that it waits for, or say that bytes arrive. The leader infers the first from the stage's other activities.
Full links need both, as further values of `Activity`. A slow disk is a term of the holder's speed instead, because layouts must see it too.

## Measuring starvation without a call

| Option | Result |
|---|---|
| The executor's CPU time in a call | The earlier way. It reported 1.4 s late, forgot between steps, and knew nothing of a spare |
| A probe process with idle priority | Not built. It is exact in any cgroup, but must spin for about 25 ms to see a share of 10%, and takes that from the other workload |
| **The idle time of the worker's cores in `/proc/stat`, overruled by a call** | Chosen. It takes nothing from the other workload but one read a tick |

No idle time does not always mean starvation. The worker's own download, its executor, and other processes with a positive niceness start none. An executor with idle
priority that gets a share of busy cores, as in a cgroup with an ordinary weight, ends it until a call waits again. One with normal priority proves nothing, since it gets half of a busy core.
A spare in such a cgroup has no call, so it counts as starved on a full server, and gets a stage only if the fleet needs it.

## Measurements

Real processes on one host, one run each:

| Fault | Before | Now |
|---|---|---|
| Five of a stage's six holders are busy | No commit for 30 to 50 s, and servers move to stage 0 | 13.1 s, and only that stage gets servers |
| Both holders of a shard are busy, in two stages | Commit intervals of 6.2 to 6.5 s | 2.2 s, as after their crash. The first learner came after 6.5 s, and 8.3 s after the crash |
| A crash 45 s after another holder became busy | 38 s | 2.0 s, since that one had been replaced |
| A link that is down for 4 s of each 6.5 s | Never replaced | Replaced after 26 s |
| An `fsync` of 0.7 s, with `"auto"` and five holders | Steps of 2.5 to 3.3 s for good | Replaced, and 0.56 s as before |
| What a busy process loses beside a starved holder of three, in its first 12 s | 14 to 24% | 6.0% |
| The same over 40 s, and earlier over 75 s | 11% | 3.3% |

**Cost of an undisturbed step.** A worker with idle priority reads `/proc/stat` once a tick, which takes 88 µs with 32 cores, or 0.09% of a core. The leader makes one more pass over the workers in each review.
`radio_competitor.py --competitor none` ran 25, 26 and 27 steps in 10 s on 39ddf362, and 17, 28 and 23 on this tree, alternately. The host's other cores were saturated, so that neither shows nor excludes a cost.

**Simulator.** 620 seeds of the usual profiles passed before and after, with 1,597 and 1,633 copies, and a longest wait of 21.0 s. So did 144 seeds with starvation.

## Wrong guesses

- **Deferring the copy would end a starved learner's CPU use.** It still downloaded step records, and the other process lost 9 to 12% in 12 s, and 6.7% in 40 s. Now it fetches nothing.
- **A starved holder is needed if too few others respond.** Two holders that compute all shards fill their links, and one late heartbeat gave eight starved holders work for 0.4 s. Only silence counts now.
- **Starvation ends with 10% of idle time in 0.5 s.** A pause of 50 ms in the load was enough for that. Each tick of the 0.5 s must have it.
- **Reporting the disk's latency for blame.** The holder was blamed, but without a spare it kept its shard, and steps took 4 s instead of 1.1 s.
- **An unstable holder is like any ineffective one.** A stage with two of them took any server, and two unstable ones exchanged roles twice a second in seed 1244. Now none replaces another.

## Open

- A starved holder fetches the sums of the steps that it still applies, at the worker's priority. That is most of the 6.0%. Stopping it would demote a holder that a small job can keep.
- A holder with 10 to 40% of a core is slow, not starved. It is judged by its speed and its votes, which takes 10 s or more.
