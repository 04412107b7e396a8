# Sizing a job in a minute

## The problem

`check --servers 240` took 345 s on three cores for SmolLM2-135M in two stages, with 8 rows of 128 tokens, and recommended 10 servers. It kept the
job's `stage_count`, and that model had no `compute_loss_weight`, and so no shards. Other work shared the cores during a part of that run.

| Phase | Time |
|---|---|
| The split | 15 s |
| The trial, the acceptance test and the repeated builds | 166 s |
| The stages' profiles and the effect of microbatches | 93 s |
| The timing for other sizes | 63 s |

## The design

With `--servers`, nothing is tested, since `init` and a plain `check` do that. Only distinct blocks are timed, and a stage's cost is the sum of its blocks'.

- A `ModuleModel` is built without the repeated entries of its `nn.ModuleList`s. Skipping stages of the whole module cannot work, since a payload
  has the recorded results of all earlier layers.
- Any other model is built on the meta device with every stage count. Equal consecutive stages of the finest split are timed once.
- If either fails, the job's own stages are the blocks, and their count stays.

The first version spent 16 s on the plan. Fewer traced rows gained nothing: the time was in 16 builds that derive each weight's seed. Initial values do
not affect the timing, and without that the plan takes 3 s.

A full search over stages, shards and four approximations has thousands of candidates. A climb from a coarse grid takes 0.2 s. It starts from the job's own
settings too, and charges nothing for an approximation that the job has. The earlier search lacked 2-bit gradients and 8-bit boundaries, and so
recommended slower settings than the reference job's.

| Job | Cores | Time | Recommendation for 240 servers |
|---|---|---|---|
| SmolLM2 with `compute_loss_weight`, 8 s, 12 GB | 1 | 55 s | 6 stages of 40 holders, `"auto"` and `update_delay = 1` |
| `examples/burnmoor.toml`, 4 s, 200 servers stay | 2 | 33 s | Its own stages, holders and approximations, 800 rows |

These are single runs. Half of the first is the language model's head.

## Accuracy

That split of SmolLM2 in float32, with `update_delay = 1` and two shards of 4 rows, on one core:

| Stage | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Compute from the blocks, s | 0.45 | 1.03 | 1.18 | 1.18 | 1.03 | 2.38 |
| Compute of the real stage, s | 0.41 | 0.82 | 0.92 | 0.96 | 0.90 | 1.16 |

A sum of blocks pays each one's call overhead, and is 10% to 28% too high. The head's error is unexplained: another run gave 1.07 s.

The memory estimate was 5.1 GB, against 8.8 GB from a plain `check`. About 0.5 GB of that was an error, now fixed: the delay's sections had their int8
size. The plain `check` keeps every payload with its tied weights, and doubles that for the second step, so it is too high.

## Memory

Real workers, two for each stage, so that each computes every shard. The peak is the sum of `Pss_Anon` and `Pss_Shmem` over a worker's processes,
sampled every 0.5 to 1 s, in one run each. The 5.6 GB case above was not run.

| Job | Steps | First estimate, GB | Now | Largest worker |
|---|---|---|---|---|
| SmolLM2 as `--output` wrote it: 4 stages, 5 rows, no shards | 3 | 3.2 | 3.9, computed | 3.83 |
| Its first 4 layers: 3 stages, 8 rows, `"auto"`, `update_delay = 1` | 6 | 3.8, computed | 5.14 | 4.87 |
| The forecaster as written: 2 stages, 1,024 rows, `"auto"`, int8 | 4 | 3.9 | 3.9 | 3.02 |

The first estimate counted tied weights at one boundary, and a middle stage has two. In the second run, the peak still rose until step 4.

## What `check` assumes

A step waits for its slowest
holder, so the estimates add 15% to the compute time for each doubling of the holders, as measured on shared virtual machines.

A holder's peak memory is measured on the example batch, so give that the largest shapes that you will feed. It includes three
copies of the stage's state. Its peak disk use is two checkpoints and the step records that it keeps while a learner catches up.

Each distinct block is timed once: a `ModuleModel`'s blocks are the entries of its `nn.ModuleList`s, and another model's are the stages of its finest split.
A recommendation adds a shard or an approximation, or doubles the stages, only if that gains 5%. It keeps a `microbatch_count` that affects a
buffer. It prefers five holders a stage and 1.6 GB of state at most, unless the job's own split is faster. It predicts speed only: test what quantization and a larger batch do to your model's loss.
