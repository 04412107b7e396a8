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
| SmolLM2 with `compute_loss_weight`, 8 s, 12 GB | 1 | 55 s | 6 stages of 40 holders, `"auto"`, `update_delay = 1`, 160 rows |
| `examples/burnmoor.toml`, 4 s, 200 servers stay | 2 | 33 s | Its own stages, holders and approximations, 800 rows |

These are single runs. Half of the first is the language model's head.
