# Stalls and CPU against release 0.1

## Problem

Two alternating runs of `8eed818` and `88917a0`, four scenarios at a time on an otherwise idle Zen 3 host:

| | `88917a0` | `8eed818` |
|---|---|---|
| `saturated_handoff`: goodput | 0.95, 0.98 | 0.67, 0.77 |
| The same: longest drain, s | 28, 30 | 90, 24 |
| `planned_changes`: CPU per holder and step, s | 0.112, 0.100 | 0.135, 0.131 |
| The same: the leader's cores | 0.074, 0.068 | 0.171, 0.165 |

[The summary](measurements-summary.md#stalls-at-scale-1100) has the figures after the changes below, for other seeds.

## The saturated handoff

A leading holder defers further subscribers until it has voted. Without a gap between steps, a leaver's successor therefore stays
a step behind the head, and the leader delays every step by up to 0.32 s, sometimes until the drain's deadline. The simulator
reproduced that in one of three seeds, with a drain of 94 s. Now the first two holders that stay are not deferred, unless the period
has time for two steps. Never deferring them raised a paced job's simulated stall from 0.23 to 0.33 s.

The scenario shortened to 46 s, which lowers all goodputs. Seeds 41 to 43, with all variants side by side on 5 cores each:

| Variant | Longest stall, s | Goodput | Longest drain, s |
|---|---|---|---|
| `88917a0` | 0.28, 0.33, 0.26 | 0.87, 0.83, 0.86 | 29, 28, 28 |
| Before | 0.61, 0.40, 0.53 | 0.71, 0.80, 0.76 | 42, 28, 29 |
| Successors are not deferred (chosen) | 0.71, 0.52, 0.66 | 0.83, 0.80, 0.75 | 22, 23, 22 |
| That, without link probes | 0.44, 0.39, 0.56 | 0.86, 0.84, 0.79 | 23, 25, 24 |
| That, without the throttle's safety factor | 0.37, 0.54, 0.43 | 0.82, 0.83, 0.82 | 23, 24, 23 |
| That, without both | 0.42, 0.47, 0.40 | 0.81, 0.72, 0.82 | 24, 25, 25 |

Eight of nine runs with probes switched a source although no link was broken, and none of six without. Beside a leaver, probes now
use the trailing holders' interval, so a link that breaks during a handoff is found after 0.38 s instead of 0.15 s. That change was
not measured alone, and one of three later runs still switched sources and stalled for 0.79 s. The safety factor stays, since it
protects deadlines and its effect without probes was within the noise.

**Still open.** During the copies a step takes about 0.75 s, against 0.62 s in 0.1, and the drains are shorter. In 0.1 every view
reset a download's urgency, which probably lowered its target delay. A target of 20 ms instead of 35 ms did not lower the simulator's
stalls, and lengthened the drains from 27 to 31 s to 37 to 52 s.

## CPU

Milliseconds per 2 s step, with 3 stages of 4 holders on a loaded host, from `/proc` and py-spy, before executor calls moved to the
event loop:

| | `88917a0` | `8eed818` |
|---|---|---|
| A holder's event loop | 24 to 48 | 43 to 64 |
| Of that, ticks and heartbeats | 4 | 11 |
| Its compute, with the checks of model code and IPC | 48 to 60 | 69 to 78 |
| The leader | 161 | 342 |
| A follower | 62 | 164 |
| An etcd member | 108 to 187 | 335 to 419 |

**Wrong guesses.** Link probes were not among a holder's 80 most expensive frames, and the trace ring takes about 4 ms. No single
item dominates. The followers' profiles were mostly HTTP, because each coordinator sent etcd 29 requests a second to compare its
members. One read per member now serves all of its pairs, which leaves 12 while the revisions are equal. I expected that to save
the leader 0.03 cores, and it saved about 0.01. Its CPU remains over twice that of 0.1.

## The second comparison, at `6814362`

Seeds 61 to 63, alternating, four scenarios at a time on 8 cores each of an idle Zen 3 host. All 24 runs kept every promise.

| | `88917a0` | `6814362` |
|---|---|---|
| `planned_changes`: longest stall, s | 0.181, 0.057, 0.146 | 0.095, 0.053, 0.116 |
| `server_faults` | 0.053, 0.171, 0.033 | 0.074, 0.094, 0.101 |
| `leader_failover` | 0.589, 0.589, 0.615 | 0.683, 0.650, 0.523 |
| `saturated_handoff` | 0.357, 0.378, 0.328 | 0.389, 0.542, 0.323 |
| `planned_changes`: CPU per holder and step, s | 0.101, 0.105, 0.109 | 0.117, 0.114, 0.126 |
| The same: the leader's cores | 0.069, 0.072, 0.073 | 0.105, 0.106, 0.112 |
| `saturated_handoff`: CPU per holder and step, s | 0.080, 0.080, 0.080 | 0.094, 0.094, 0.099 |

Both CPU figures and the last two stalls still miss 0.1's. The 240-server scenarios were not repeated.

- **etcd.** A coordinator compared the members three times a second, and read every member's metrics. One comparison now serves the probe and both
  stores, which leaves 4 requests a second of 18. With the end of a 50 Hz poll for leadership changes, a follower went from 2.1 to 1.3 times
  0.1's CPU, and the leader from 2.1 to 1.5 times, in one run each on a loaded host.
- **Heartbeats** are in [leader-cpu.md](leader-cpu.md). In what remains of the leader's profile, no item dominates.
- **A holder** spends 55 ms a step in its executor, 45 in its loop and 7 in lanes. In 0.1, compute and lanes took 47 to 57, and the loop 36.

`saturated_handoff` shortened to 44 s, side by side on a heavily contended host. The first of three rounds is left out, since its
baseline steps were disturbed. In four of six other runs with probes, the worst step had a source switch.

| Variant | Longest stall, s | Longest drain, s |
|---|---|---|
| `88917a0` | 0.54, 0.40 | 30, 29 |
| No probes during a handoff (chosen, for busy unsharded jobs) | 0.80, 0.38 | 27, 26 |
| That, with an urgent target delay of 20 ms | 0.54, 0.40 | 28, 27 |
| The same, without the throttle's safety factor | 0.55, 0.39 | 29, 25 |
| No probes, and 12 ms | 0.50, 0.36 | 34, 29 |

The stalls do not separate the variants, so the target delay stays. 20 ms deserves a run on an idle host.

## One core on Zen 3, against `baseline`

`dense-1024x256-1core`, mean seconds a step. Alternating on a host whose contention was falling, `baseline` took 0.755, 0.673 and 0.672, and
the current code 0.774, 0.720 and 0.427. One stage alone took 475, 447 and 393 ms against 536, 419 and 287, and its update 36 to 41 against 17 to 25.
So the host moves this case by more than the 12% in question. With both versions running at once, `baseline` took 0.680, 0.691, 0.608 and 0.621,
and `6814362` 0.743, 0.714, 0.669 and 0.637: 6% more. Medians differ about as much, so checkpoints are not the cause. The executor
process and the guards are candidates, but the first 12% was measured before they existed. It is not fixed.
