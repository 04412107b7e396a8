# A step's critical path

Figures are from traces of the reference job on four-core Zen 5 machines, at 1 Gbit/s and 10 ms, unless they say *local*. Local
ones are from a shared 32-core host at load averages of 35 to 100, and are noisy.

## The trace

The worker's machine is synchronous, so the driver knows the cause of every action: the event being handled. It records that
with each task and message, and the client walks back from the last vote. No rule about the step's structure is needed, so
shards, recoveries and backlogs work alike. Recording is always on, because a stall is noticed only afterward. An event costs 3 µs (local).

- The client takes each clock from the fastest of eight round trips. An error moves time between two hops, and changes no sum.
- **Failed:** ending the walk at an event without a cause. One timer-driven request turned 89% of a step into "waiting". The walk
  now continues at that worker's last executor call.
- **Failed:** starting at the earliest `BeginStep`. A fast replica is almost a step ahead, so a 2.8 s step had a 4.9 s path.
- **Failed:** allocating a block for each step. The endurance test saw the worker's objects grow for hundreds of steps.

Status cannot afford a trace. Holders report each source's mean arrival time less its send time, and the leader averages a link's
two directions, which cancels the clocks.

## Calls to the executor

Each call crossed two threads and copied its payload four times, and the executor was idle meanwhile. The event loop now sends up to
three calls ahead, and reads the replies itself. The executor's idle time for each call, mean (median) in ms:

| | Forward | Backward | Piece | Sum | Load |
|---|---|---|---|---|---|
| Through the lane | 0.73 (0.56) | 0.75 (0.61) | 1.17 (0.83) | 2.45 (2.16) | 1.00 (0.81) |
| From the event loop | 0.46 (0.24) | 0.35 (0.20) | 0.39 (0.25) | 0.94 (0.82) | 0.51 (0.41) |

That is 103 against 49 ms in a step of 32 microbatches and 20 slices. The rows are one run each, on different machines. The second
omits the reply's way back, which now overlaps the next call, but still counts in a hop. A tenth of the passes wait about 1 ms, probably
because the event loop wakes on the executor's core. Three threads instead of four made a step slower, 1.48 against 1.35 s.

I left TLS alone: it is a ninth of the worker's CPU time (local), and no single function stands out in the rest.

## The gradient exchange

**Wrong guess.** The exchange seemed to get half of the link. In fact a holder with a backlog sends 9 to 12 MB in 100 ms. The slowest
holder starts last, and must then send its pieces and its sums, which is 1.5 gradients. Undisturbed, 0.3% of the messages took over
120 ms after the one before. In a run with seven copies, 3% did. I did not find the cause.

BBR stays in its startup phase on these bursts, so three flows raised the round trip from 10 to 60 ms (local). Time after the last piece, from
`benchmarks/exchange_links.py --queue-ms 20 --period-s 1` (local), as mean / worst of 16 or 20 steps in ms:

| Variant | | Unchanged, in the same minute |
|---|---|---|
| Send buffer of 1.4 MB; of 0.7 MB | 274 / 449; 334 / 471 | 257 / 456 |
| Cubic; BBR restarted every 0.1 s | 286 / 394; 290 / 478 | 257 / 456 |
| Retransmission timeout of 16 ms | 284 / 431 | 260 / 456 |
| `max_bandwidth_mbps = 980`; each flow paced at half of the link | 235 / 482; 207 / 298 | 260 / 456 |
| Pacing capped at BBR's own estimate while the link has a queue | 205 / 308 | 263 / 441 |

The last needs no link rate. Repeated at a load average of 100 with queues of 50, 20 and 8 ms, its means were 355, 385 and 495 against
355, 455 and 516.

The same traffic on separate machines, as the mean of 11 steps for each group of four:

| Variant | ms | Unchanged, on the same groups |
|---|---|---|
| Cubic | 310, 251, 507 | 171, 207, 269 |
| BBR restarted every 0.1 s | 181, 220, 198 | 171, 207, 269 |
| `max_bandwidth_mbps = 980` | 198, 171, 264 | 171, 207, 269 |

Two of nine groups took up to 3 s under several variants, with few retransmissions, which suggests a shared physical link. The capped
pacing did not run there, because of a bug in my script. No variant is clearly better, so the transport is unchanged.

## Background work

| Seen | Change | Gain |
|---|---|---|
| A forward pass beside a checkpoint takes 1.14 times as long (median of 17 checkpoints, 0.9 to 1.5) | A checkpoint slows from about 1,500 to 250 MB/s while the executor is busy | Not measured |
| All holders of a stage spill the same version, although copies and exports avoid the leading ones | A leading holder drops a version that nobody has read. Its reader loses a spare source | In the simulator, commits no longer wait for an 8 s spill |
| A pin that ends at once, as in a copy's comparison, costs a whole spill | A spill stops once it is not needed | Not measured |

Before these changes, an export's pins started 20 checkpoints at once, and that step stalled 0.48 s.

**Failed:** holding a single reader back during the exchange (`7832db2`). On separate machines the exchange took 217 and 165 ms instead of
177 and 187, and the copy fell from 52 and 45 MB/s to 27 and 17. It helped only in one of the two slow groups, with 551 against 1,485 ms.

Spills are not slowed, because an update can wait for one. Lowering the disk thread's priority was not tried: it could be preempted
while it holds the GIL.

## The default `core_count`

All usable cores made small stages slower. A 15 MB stage took 45, 51 and 66 ms with 1, 2 and 5 threads, and 41, 62 and 110 ms of CPU
(local). So the default has replay's limit of one thread for each 32 MiB of state.

On 240 machines, the pins of an export and of 40 drains started about 170 checkpoints and 46 spills within 5 s, and that step stalled 4.4 s.
I let a leading holder whose pin nobody reads skip its early checkpoint, and drop the pin instead. Two runs still had 107 to 120 checkpoints
within 8 s (155 before), the same 2.5 s stall, and slower exports and migrations, so that is reverted.

The same runs had steps of 2.8 to 3.0 s during the return, against 1.6 to 1.9 s after it. The leader's log showed a delay of up to 0.32 s for the learners.
A delayed step starts only after the previous commit, so it also loses the overlap with that. Sharded steps are now delayed only for a stage
that lacks two staying holders.

## The parts that `trace` prints

| Part | Is |
|---|---|
| latency; wire and TLS | Half of a link's shortest round trip, for each hop; the rest of a tensor's transfer |
| passes; weight gradients | The forward and backward passes; the deferred products and, with shards, their encoding |
| gradient exchange; gradient sums | With shards, the transfers among a stage's holders; adding and loading them |
| loss and norm | Their hops to the first stage and back |
| update; write and fsync | The optimizer and the state's digest; the step record, which is written at the same time |
| Python and IPC | The worker's own code, and its handoffs between threads and to the executor |
| waiting | Time until a coordinator's message or a timer, as after a fault |

With a backlog, the next step starts after the first stage's update, so steps commit faster than their paths are long.
Workers always record, and keep the newest 2 MiB in memory, which is about 50 steps of 64 microbatches.
The command measures each worker's clock, so the servers need no time synchronization.
