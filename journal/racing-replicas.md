# Slow machines on the critical path

## Problem

Each replica was a pipeline of its own, and a commit needs two. So the slowest of all 48, or 192, machines set the rate of a
pipeline. A 32-token int8 pass took 5 ms on the best machine, 8.8 on the median one and 14 to 17 on the worst.

## Options

All runs have 24 stages, int8 and 16-bit boundaries, and each is one run. The 240-machine runs have four shards and 2-bit gradients.

| Option | Result |
|---|---|
| Separate pipelines | 48 machines, 768 tokens: 2.6 s a step in the first steps of the next row's run, which include its warm-up |
| *Following*: each stage's fastest holders form the first replica, and the second takes its streams from them | 48 machines, 768 tokens: 1.73 s. 240 machines, 3,072 tokens: 2.78 s, where I had predicted under 2 |
| *Racing* (chosen): both leading holders take each stream from both leading sources | 240 machines, 2,048 tokens: 1.96 s. Simulated, with six stages and a new straggler every 2 s: 0.63 to 0.66 s, against 0.98 s |

The two 240-machine runs differ in their tokens, so they do not isolate the gain. At 0.26 ms a token, the smaller batch explains
about 0.27 s of the 0.82 s.

Following assumed that a machine's speed lasts. On 240 machines it does not: one machine ran five times slower for a few steps,
and the leader exchanged about 20 holders every 10 s without reaching a stable order. Also, a gradient message was 300 to 400 ms late in
both steps that I inspected, each in one replica of one stage, and all stages waited for the total. With racing, either replica supplies it.

Racing doubles the streams' traffic, which would halve the rate of a link-bound job. So the leader turns it on only if a holder
computes for a quarter of a step. It still puts the fastest holders first, because each replica exchanges gradients by itself.

## What remains

Stage 0 in one step at 2,048 tokens: 1.02 s until the first gradient returns, which is 46 hops and the forward stream; 0.26 to
0.38 s of backward passes; 0.15 s of weight gradients; 0.2 to 0.4 s more until the last sum; 0.13 s of update. A holder computes
for a third of the step. Pieces do not race: a reducer turns to the other replica only after 0.25 s without progress, and that wait
was on the critical path of that step. The larger gain is two steps in flight, which changes the mathematics.
