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
