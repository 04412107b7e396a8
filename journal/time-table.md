# Where the time goes on 240 machines

## The question

One host cannot run 240 holders of 1 GB at their real speed, so only separate machines can answer: at 8,192 tokens a step, which share of
a step do machines compute, send, write or wait, which are last and why, and how far is the step from the hardware's limit?

## Method

Each run is `benchmarks.reference` on 240 four-core virtual machines on shared hosts, at 1 Gbps and 10 ms, with CESNET's data, int8, 2-bit
gradients and 8-bit boundaries, and every result computed twice. `--period 0` saturates it. `--record-at` saves all workers' traces of a few
steps, and `python -m benchmarks.time_table` prints the figures below. The machines' network runs on their own cores.

**The limit.** Before the run, `peak_rates.cpp` measures each machine's int8 multiplications and memory bandwidth, all machines at once.
A step needs three multiplications for each parameter, token and computation, and each holder's update moves 24 bytes a parameter. Both are
divided by the fleet's summed best rates. A link must carry each boundary tensor once, and a gradient twice: as pieces and as sums.
These resources work concurrently, so the limit is the largest of them.

**The times.** Phases are counted from the step's first forward pass, as means over the recorded steps. The executor's shares come from the
traces, and an idle executor is charged to the message that ended its wait. Sending is bytes over the link's rate. It and the disk run beside
the executor. The cores' shares come from `/proc`, sampled each second.

## Before the speed work: `e2b74d0c`

8,192 tokens in 128 microbatches and four shards. The machines were Zen 5, with int8 peaks of 0.63 to 2.0 (median 1.12) trillion multiplications a
second, and 17 to 95 (median 41) GB/s. One run, in which 40 servers were reclaimed and returned: **3,201 tokens a second,** a median step of 2.50 s,
a longest stall of 1.19 s beside 0.96 s undisturbed, no violation, and no replay. An earlier run of 856 tokens a second was on
slower machines, and with less load.

| | 240 servers | 200 servers, during copies |
|---|---|---|
| A step, s | 2.42 | 2.51 |
| The limit, s: cores and memory; links; latency | 0.41; 0.40; 0.23 | 0.48; 0.41; 0.23 |
| The step over the limit | 5.9 | 5.3 |
| Forward passes: half; 90%; last, s | 0.74; 1.39; 2.03 | 0.72; 0.90; 1.62 |
| Backward passes | 1.64; 2.67; 2.92 | 1.57; 1.82; 2.47 |
| Weight gradients | 1.99; 2.57; 2.93 | 1.95; 2.24; 3.06 |
| Sums | 2.27; 2.53; 2.87 | 2.24; 2.62; 3.32 |
| Update and vote | 2.62; 2.92; 3.10 | 2.61; 2.70; 3.36 |
| Executors computing, until 90% have voted | 48% | 50% |
| Waiting for activations; their gradients; the total norm; pieces and sums | 16%; 19%; 11%; 5% | 11%; 19%; 15%; 5% |
| Sending; on disk | 16%; 1% | 16%; 1% |
| Cores: executor; worker; network and others; stolen; idle | 39%; 5%; 9%; 2%; 45% | 38%; 5%; 9%; 2%; 46% |
| The last ones | In three of four steps, ordinary servers at the end of the dependency chain. In one, a server whose passes took 2.8 times the median | In all four steps, one of two servers, whose forward passes took 1.4 to 3.6 times the median, with the same work |

**The machines mostly waited,** so coordination comes first: overlapped steps. With 240 servers, the late backward passes are those of third sources, which no
commit needs. With 200, no third source is left, and the tail of 0.65 s is a slow server's. The median executor computed for 1.2 s a step: 0.33 s
of forward passes, 0.34 s of backward passes, 0.35 s of weight gradients and 0.18 s of sums and update. At its peak rate, its products need 0.45 s.

## With overlapped steps and automatic shards

The next questions: do the simulator's gains hold on real links and uneven machines, and what limits the job at two and four times the load?
Four stages on 44 machines come first, since they find most faults at a fifth of the cost.

### Four stages: `bb9c256d`

16,384 tokens, saturated, with `update_delay = 1`, one run each on the same 40 machines. The limit was 0.81 s.

| Shards; tokens of a microbatch | A step, s | Executors computing | Longest stall of a crash, s |
|---|---|---|---|
| 4; 64 | 2.35 | 86% | Not run |
| `"auto"`; 64 | 2.28, and 2.64 on 33 servers | 83% | 5.7, during copies |
| `"auto"`; 128 | 2.07 | 81% | 2.6 |

These runs found five faults that the simulator had not. The checkpoint interval fell to its minimum, which wrote 44 MB/s. The update ran twice when an old
image was released. Version 0's memory was too small to reuse, so the second step took up to 20 s. One holder stood in for a crashed one in all three listed
steps. And executors waited 7% of the time for the worker to queue their next call. I first read the second as clipping, and took the idle pairs of
three stages for the cost of one layout for all stages. In fact all holders of the fourth stage were busy, so only [moving a server](shard-layouts.md) would have helped.

### Full size: `9ac664c2`

Both runs had `"auto"`, `update_delay = 1` and 128 microbatches, on the same machines. Their mean int8 rate was 2% below that of the first run's machines, and their memory bandwidth 6%.
Neither violated a promise.

- **8,192 tokens every 2 s kept up** through a reclaim of 40 servers, an export, their return and three crashes: 4,085 tokens a second over 65 steps. The longest stall was
  1.71 s in the reclaim and the return, and 0.99 s in the crashes, beside 1.09 s undisturbed. A batch committed 3.3 to 3.6 s after it was due, and at most 6.8 s.
- **16,384 tokens, saturated,** gave 6,058 tokens a second through a reclaim, and 6,940 before it.

| | 8,192 every 2 s, 240 servers | 16,384, 240 servers | 16,384, 200 servers, during copies |
|---|---|---|---|
| A step, s | 2.01, set by the feed | 2.36 | 3.02 |
| The limit, s: cores and memory; links; latency | 0.42; 0.40; 0.12 | 0.79; 0.47; 0.12 | 0.92; 0.50; 0.12 |
| The step over the limit | | 3.0 | 3.3 |
| Forward passes: half; 90%; last, s | 0.62; 0.84; 0.96 | 1.22; 1.71; 1.86 | 1.56; 1.99; 2.57 |
| Backward passes | 1.45; 1.69; 1.81 | 2.82; 3.73; 4.07 | 3.15; 4.47; 6.10 |
| Weight gradients | 1.85; 2.21; 2.62 | 3.76; 4.33; 4.76 | 4.16; 5.32; 7.00 |
| Sums | 2.12; 2.62; 2.82 | 4.23; 4.64; 4.94 | 4.92; 5.67; 6.76 |
| Update and vote | 2.77; 2.86; 2.96 | 4.82; 4.92; 5.15 | 6.13; 6.23; 7.19 |
| Executors computing, until 90% have voted | 49% | 73% | 66% |
| Waiting for activations; their gradients; the total norm; pieces and sums; the worker | 20%; 19%; 5%; 4%; 2% | 3%; 11%; 1%; 9%; 2% | 6%; 11%; 2%; 11%; 3% |
| Sending; on disk | 20%; 1% | 24%; 3% | 21%; 5% |
| Cores: executor; worker; network and others; stolen; idle | 36%; 5%; 10%; 2%; 46% | 55%; 6%; 12%; 3%; 24% | 53%; 6%; 12%; 3%; 27% |
| The last ones | Ordinary servers at the end of the dependency chain | In three of five steps, a server whose passes took 1.0 to 2.4 times the median, although it had half to two thirds of the work | In four of five steps, one of two servers with passes of 1.7 to 3.6 times the median |

Two steps are in flight, so a phase's times include work on the other one.

## Pushed further

The last questions for 240 machines: how does the last release do on the same machines, does the example job with its five times larger batches keep up,
do 16,384 tokens that are computed once, and what limits the job at 32,768?

All four runs shared one set of Zen 5 machines, with int8 peaks of 0.65 to 2.3 (median 1.10) trillion multiplications a second and 15 to 87 (median 40) GB/s.
The code was `6d4ce6ca`, which adds the [changes for new holders](full-size-stalls.md). [The summary](measurements-summary.md#the-reference-job) has each run's rate and stalls.

| | 8,192 every 2 s | 16,384 every 2 s, computed once | 32,768, saturated |
|---|---|---|---|
| A step on 240 servers, s | 2.01, set by the feed | 2.05 | 4.34 in the traced steps, and 3.92 over all |
| The limit, s: cores and memory; links; latency | 0.42; 0.40; 0.12 | 0.42; 0.40; 0.12 | 1.53; 0.61; 0.12 |
| The step over the limit | | 4.9 | 2.8, and 2.6 over all |
| Forward passes: half; 90%; last, s | 0.72; 0.94; 1.49 | 0.89; 1.21; 1.34 | 2.25; 3.01; 3.28 |
| Backward passes | 1.60; 1.86; 2.53 | 2.02; 2.64; 3.21 | 5.03; 6.73; 7.33 |
| Weight gradients | 1.98; 2.63; 3.66 | 2.42; 3.06; 3.72 | 6.58; 7.80; 8.70 |
| Sums | 2.40; 2.99; 4.17 | 3.09; 3.50; 4.05 | 7.37; 8.17; 8.89 |
| Update and vote | 3.12; 3.22; 4.37 | 3.69; 3.81; 4.21 | 8.59; 8.69; 9.07 |
| Executors computing, until 90% have voted | 50% | 50% | 72% |
| Waiting for activations; their gradients; the total norm; pieces and sums; the worker | 15%; 15%; 8%; 8%; 4% | 10%; 16%; 7%; 12%; 4% | 5%; 13%; 1%; 7%; 2% |
| Sending; on disk | 20%; 1% | 18%; 3% | 21%; 3% |
| Cores: executor; worker; network and others; stolen; idle | 38%; 6%; 11%; 2%; 44% | 40%; 5%; 9%; 2%; 44% | 56%; 5%; 12%; 3%; 24% |
| The last ones | In two of four steps, one server with passes of 5.7 to 6.5 times the median, and a fifth of the work | Ordinary servers at the end of the dependency chain | In three of four steps, that same server, at 1.5 to 2.5 times the median |

- **The stalls did not improve measurably.** The longest one of the reclaim and the return was 1.52 s, where it had been 1.71 s on other machines, in one run each.
- **The first step after the warm-up always counts as the longest undisturbed stall** of a paced run with overlap. The warm-up ends with an empty pipeline, so
  that step takes its whole latency, and not one period. Without it, the longest undisturbed stalls were 0.3 s at `9ac664c2`, and 0.95 s here.
- In the second run, the observer missed the heartbeats of 165 machines in the same second, so the checker allowed 30 s there. No stall exceeded 2.2 s.
- The first eight steps of the four-stage run with `"auto"` replay with equal digests on `108b264a`. No full-size log was replayed: that needs over 70 GB on one host.

## What stands in the way of twice the limit

1. **The executor's rate.** At 32,768 tokens, executors compute for 72% of 4.34 s, or 3.1 s, where the limit is 1.53 s. So with no waiting at all, the job would be at 2.0 times
   the limit. The limit assumes the best of eleven runs of a loop without memory accesses, and the network and the worker take another 17% of the cores. See [the holder's roofline](holder-roofline.md).
2. **Slow servers.** The other 28% is waiting. In most traced steps of the saturated runs, one server that is 1.5 to 3.6 times as slow sets the end, although its shard has shrunk.
   A sixth shard cannot help, since ten holders give five, and a slow holder shrinks its shard in all stages. [Other layouts](shard-layouts.md) gain 3 to 9% in a model.
3. **Latency, at smaller loads.** Two steps are in flight, so the period is at least half of the latency. At 16,384 tokens computed once, that is 4 s, although executors compute only half of
   the time. At 8,192 tokens, the next step's forward passes delay the older step's pieces and sums by up to 0.8 s. With ten shards, the sums arrive late (11% of the time). I took that for the cheapest gain, but [running the older step first is slower](step-latency.md).

## After the work on stalls and latency

[Planned changes](planned-stalls.md), [latency](step-latency.md) and [odd holders](odd-holders.md) gained on 44 machines, but the longest stall is that of the worst of 24 stages, and latency grows with them.
The questions for 240 machines: do those gains hold, what is the largest load that keeps up, how long does a refresh of 50,000 forecasts take, and how fast is PyTorch on the same machines?

All runs were of `ef3d5460` on one set of Zen 5 machines, with int8 peaks of 0.49 to 1.64 (mean 1.10) trillion multiplications a second and 15 to 91 (mean 42) GB/s. Those means
are within 2% of the previous section's. [The summary](measurements-summary.md#the-reference-job) has each run's rate and stalls.

| | 8,192 every 2 s | 16,384 every 2 s, computed once | 32,768, saturated |
|---|---|---|---|
| A step on 240 servers, s | 2.02, set by the feed | 1.99, set by the feed | 4.05 in the traced steps, and 3.59 over all |
| The limit, s: cores and memory; links; latency | 0.42; 0.40; 0.12 | 0.42; 0.40; 0.12 | 1.52; 0.61; 0.12 |
| The step over the limit | | | 2.7, and 2.4 over all |
| Forward passes: half; 90%; last, s | 0.67; 0.89; 1.01 | 0.75; 0.97; 1.11 | 1.86; 2.23; 3.73 |
| Backward passes | 1.49; 1.72; 1.88 | 1.59; 1.86; 2.37 | 3.92; 5.71; 8.51 |
| Weight gradients | 1.85; 2.22; 2.70 | 1.97; 2.51; 3.06 | 5.45; 6.71; 9.52 |
| Sums | 2.19; 2.67; 2.96 | 2.43; 2.99; 3.44 | 6.39; 7.47; 8.17 |
| Update and vote | 2.82; 2.90; 3.00 | 3.30; 3.40; 3.60 | 8.09; 8.20; 9.81 |
| Executors computing, until 90% have voted | 49% | 49% | 79% |
| Waiting for activations; their gradients; the total norm; pieces and sums; the worker | 20%; 17%; 6%; 7%; 1% | 14%; 17%; 7%; 11%; 1% | 4%; 9%; 0%; 5%; 1% |
| Sending; on disk | 20%; 2% | 17%; 4% | 22%; 6% |
| Cores: executor, network and others; worker; stolen; idle | 48%; 6%; 2%; 45% | 49%; 5%; 2%; 44% | 74%; 6%; 3%; 18% |
| The last ones | In one of four steps, a server with passes of 2.4 times the median and half of the work | Ordinary servers at the end of the dependency chain | In all four steps, one of two servers with passes of 1.7 to 2.2 times the median and two thirds of the work |

- **The longest stall of a planned change fell from 1.52 to 0.66 s,** and the longest migration from 52 to 22 s. These are single runs on different machines, and the workers now had a bytecode cache, which shortens their start.
- The second and third runs have twice the `microbatch_count` of the earlier ones, so their gains of 3% and 9% are not the code's alone.
- 10,240 tokens kept up with little margin: during the reclaim, the lag grew from 3.6 to 5.9 s. No larger paced load was tried with two computations.
- **A measuring fault.** Executors had just moved into [a session of their own](giving-way.md), and the benchmark counted a process group. So these runs have no figure for a worker's memory, and the executor's share of the cores
  is not separated from the network's. The benchmark now follows child processes.
- **The forecast's benchmark printed nothing.** The feed ended, and it presumably still waited for a commit after the refresh. The 115 s are from the workers' logs: 238 sessions started within 1.2 s, all ended within 0.1 s,
  and none started again. Each stage ran about 2,040 batches. On four stages and 40 machines, beside 16,384 tokens every 4 s, the benchmark itself reported 65 s, and 0.5 s of lost training.
- **PyTorch** made 1,365 tokens a second with 64 tokens a microbatch, and 1,292 with 128, in ten zero-bubble pipelines and steps of 30,720 tokens. Two further settings did not start within the time limit. Its shortest
  all-reduce took 3 s of a step of 22.5 s. It was not traced, and the slowest of its 240 machines sets its pace.

What stands in the way of twice the limit is now mostly the executor: it computes for 79% of 3.6 to 4.0 s, which alone is 1.9 to 2.1 times the limit.

## The release

Since those runs, copies choose their sources differently, executors lower their priority later, and a starved holder loses its shard. No run has dropped a link or measured a worker's memory
with the final job, and `4c704af5` ran on other machines. One host cannot hold 240 full-size stages. The questions for 240 machines: does the release still keep up, how long do its migrations take,
what does a link drop cost at that load, what does the forecast benchmark itself report, and how fast are `4c704af5` and PyTorch on the same machines?

All runs were of `78123802` on one set of Zen 5 machines, with int8 peaks of 0.57 to 1.87 (mean 1.37) trillion multiplications a second and 18 to 67 (mean 43) GB/s.
[Performance](../docs/performance.md#the-reference-job) has each run's rate and stalls. All had `patch_length = 42`.

| | 8,192 every 2 s | 32,768, saturated |
|---|---|---|
| A step on 240 servers, s | 2.00, set by the feed | 3.03 |
| The limit, s: cores and memory; links; latency | 0.34; 0.40; 0.12 | 1.23; 0.61; 0.12 |
| The step over the limit | | 2.45 |
| Forward passes: half; 90%; last, s | 0.50; 0.67; 0.81 | 1.44; 1.98; 3.63 |
| Backward passes | 1.17; 1.42; 1.62 | 3.39; 4.51; 7.80 |
| Weight gradients | 1.46; 1.74; 2.10 | 4.48; 5.34; 8.96 |
| Sums | 1.77; 2.04; 2.50 | 5.20; 5.70; 7.18 |
| Update and vote | 2.18; 2.24; 2.52 | 6.54; 6.64; 9.28 |
| Executors computing, until 90% have voted | 39% | 71% |
| Waiting for activations; their gradients; the total norm; pieces and sums; the worker or a view | 12%; 21%; 9%; 9%; 9% | 6%; 9%; 1%; 11%; 2% |
| Cores: executor; worker; network and others; stolen; idle | 28%; 4%; 8%; 5%; 54% | 55%; 5%; 11%; 6%; 24% |
| The last ones | In three of six steps, a server with passes of 3.2 to 4.2 times the median and a third of the work | In all six, one of two servers with passes of 2.0 to 4.6 times the median |

- **The saturated rate rose from 9,127 to 10,727 because of the machines,** whose mean peak was 24% higher. The ratio to the limit is unchanged.
- **The longest stall of a planned change was 1.31 s, where the last run had 0.66 s.** It was the step during which the 40 released servers were killed, and it was not traced.
  The second longest was 1.08 s, during the return. These are single runs, so they cannot tell a regression from a slow server's episode: the undisturbed saturated run had a stall of 1.96 s.
- **Link drops.** Three holders of different stages were each cut off from all machines for 10 s. The longest commit intervals during the drops were 2.53, 2.42 and 3.07 s. Each was demoted after 3 s, and a holder again 2 s after its link returned.
  The checker was not told of these faults, so it applied the 5 s of a planned change.
- **The refresh** took 101 s, including a [failed first attempt](fleet-inference.md#opening-240-sessions). A batch's latency rose from 3 s to about 3.8 s meanwhile, and once to 6.9 s.
- **`4c704af5`** made 3,509 tokens a second on all 240 servers, without a reclaim, and so would fall behind 8,192 every 2 s. The release's 3.1 times that rate includes its four times larger step.
- **PyTorch's** three timed steps took 26.8, 17.7 and 22.2 s.
- The logs of these runs were not replayed.

What stands in the way of twice the limit: the executors alone compute for 2.15 s, which is 1.75 times the limit. The rest is waiting, mostly for servers whose speed changes faster than a layout follows.
