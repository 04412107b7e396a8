# The reference job on separate machines

## Problem

The 2-billion-parameter job had run only on synthetic series, through several manual commands. Tuning needs one command whose
start-up is short, because 240 machines cost 16 core-hours a minute. `docs/performance.md` has the command and the final figures.

## The command

- **Manifest.** A trial of a full stage takes about 3 s. The stages' digests do not depend on tokens, precision or shards, so they are
  cached once, and each job is tried at width 64 (10 s, also cached). Workers verify the digests, so a stale cache cannot start.
- **Feed.** As a subprocess, `livestage feed` reveals neither its due times nor its bytes, which the checker needs. It runs in the client's
  process instead, with `submit_batch` wrapped. It uses `--steps`, so that windows are drawn from all the data and the loss trend is comparable.
- **Baseline.** The first step takes 8 to 17 s, and its backlog lasted through the ten warm-up steps. Ten settling steps now precede them.
  When a commit takes longer than the period but steps overlap, the service time is the commit interval, so the baseline equals the period.
- **Mistakes.** Machines that finished early joined the finished run again. One condition variable woke every waiting node for each
  published file, and 1,000 nodes took over two minutes to start.

## Runs

Each is one run on four-core Zen 5 machines, at 1 Gbps with 10 ms round trips. Machines differ between the groups of rows, so only large
differences count. K is the shard count. Shards use int8 products, 2-bit gradients and 16-bit boundary tensors.

| Commit | Workers | Job | Step, s | Longest stall, s |
|---|---|---|---|---|
| `be71175` | 54 | float32, 128 tokens, six reclaimed, three seeds | 1.96, 2.19, 2.18 | 1.41, 0.88, 1.09 |
| `08fad95` | 48 | int8: 1,024 tokens; 1,536 in microbatches of 64 | 2.64; 2.91 | |
| About `5bc2511` | 48 | int8, 768 tokens: before; after the leader orders the holders by speed | 2.3 to 2.9; 1.73 | |
| `6c78bf6` | 240 | K = 4, 3,072 tokens, 40 reclaimed | 2.67 | 1.34, undisturbed |
| `6c78bf6` | 240 | K = 8 computed once, 6,144 tokens | 2.69 | |
| `4db0a0f` | 240 | K = 1, 1,024 tokens, 40 reclaimed | 2.07 | 4.36, during the export |

The steps before the ordering ran one at a time, so about 0.3 s of that difference is commit latency. On two stages, 48-token microbatches
took 1.23 s against 1.35 s for 32, and three threads 1.48 s. With 32-bit gradients, about eight steps committed in 80 s.

After a power loss at `be71175`, training resumed in 18.5 s at 128 tokens and 37.5 s at 1,536. Start-up and loading took 5 to 8 s. The
rest was replay from the older of two checkpoints, on the slowest machine, and one step. `restart-time.md` has the fix.

## Why 2 s held about 1,000 tokens at `94c400c`, and not 9,500

1. **Passes take twice the estimate.** An int8 pass of 32 tokens took 5 ms on the best of 48 machines, 9 ms on the median and 17 ms on
   the worst, against an estimated 2.7 to 5.5 ms. The pipeline pays for one 46 times.
2. **The slowest machine sets the rate.** Of 240, one always had an episode of 20 to 47 ms a pass, or needed 0.2 to 0.9 s for one gradient piece.
3. **So the fixed cost is about 1.6 s.** In one 2,048-token step, the path to the last vote had 226 ms of latency, 260 of wire, 796 of
   passes, 281 of Python and IPC, 163 of weight gradients, 106 of exchange and sums, 151 for the norm, and 353 of updates.
   A token then costs 0.3 ms: a 4 s period holds eight times the tokens of a 2 s one.

Wrong guesses: checkpoints hardly slow the passes beside them (0 to 35%), and the exchange does not lose half the link. A late
holder sends its pieces and sums alone, at line rate.

## The run at `d1972e7`, which was cut short

There were 93 core-hours for it, which is 344 s on 244 machines.

| Phase, s | Before | Planned | Measured | Change |
|---|---|---|---|---|
| Starting the machines, and the upload | About 245 | 100 + 30 | 169 + 45 | PyTorch from the machines' own disks: 6 MB instead of 170 |
| From the launch to all holders | 27 | 22 | 27, with unpacking | The client starts during the upload, and the feed reads its files early |
| From there to time 0 | 65 | 36 | 34 | Three settling steps instead of ten |

**Wrong guess.** I attributed most of the 245 s to the upload's size, although 71 machines had just taken 80 s to start. A timer that was to
save the last 40 s for the results then shut the workers down at 29.5 s. The client wrote its history only at the end, so only the
leader's log survived. The command now prints each step as it commits. With the start measured first, the right choice would have been
12 stages on 120 machines, or a schedule 25 s shorter.

The 2,560 tokens came from two-stage traces: 46 hops of 15.5 ms, 21 ms for each of a shard's microbatches, and 0.55 s from the last
backward pass to the vote, which is 1.7 s. The run kept up at 2 s, and its margin is unknown. A 32-token pass took 4.6, 6.2 and 8.6 ms on
the best, median and worst of 16 machines, and 7.4 ms on the median of 20 others.

## Open

- Four shards with 12,288 tokens take 1.85 s at 10 Gbps and 2.55 s at 1 Gbps, where the wire adds only 0.3 s. After step 2, twelve
  holders replaced their gradient sources 33 times at 1 Gbps, and 4 times at 10. No trace covers that.
- The first step takes 5 to 9 s on two stages. Each stage packs its int8 weights and faults in its buffers during that step.
- All three 1,024-token runs stalled 2.5 s in step 33, four or five steps after the drains and the export made 107 to 155 holders write
  a checkpoint within 8 s. That was a coincidence: `export-stall.md` has the cause and the fix.
- The return makes 230 to 390 pins spill 1 GB each. Writing no early checkpoint for a pin (`b29f96b`) did not reduce the stall, and
  exports and the longest migrations got slower, so it was reverted.
- In the two runs that fell behind, the leader delayed steps by 0.32 s for learners during the return, and steps took 2.8 to 3.2 s.
  `234c454` limits that delay.
  On two stages, the return then stalled 0.21 s.
- With 1,000 nodes, the observer recorded 401 heartbeat gaps of up to 1.2 s as faults, although none was injected. A fault relaxes
  the checker's limit from 5 to 30 s. The run's longest stall was 1.38 s, so its result stands. An earlier run of that size had not
  written its results 25 s after the end of its feed, when its machines were returned. The cause is unknown.
