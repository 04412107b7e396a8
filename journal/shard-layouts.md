# Shard layouts that follow the fleet

## Problem

With a fixed number of equal shards, a step takes as long as the slowest of about 200 leading holders. Four shards leave two of ten
holders idle by day, and five do not fit the eight of an evening. Whoever computes a shard gives the same bits, so the assignment could always
move. The shards themselves change the bits, so they must be in the log, and every leader must list the same ones.

## Decisions

- **A layout is each shard's number of microbatches, and all stages share it.** The two fastest holders of every stage compute shard 0, the next
  two shard 1, and so on. Streams, digests and the commit rule are those of equal shards.
- **The commit of step n stores the layout of the first step that is not yet listed.** No step is listed before the first layout of a job or a revision is
  stored. A vote has the digest of its spec. If a commit may change a listed layout and votes name none, the simulator commits a step that
  does not replay. With the digest, the same mutation commits nothing wrong.
- **One model chooses the count and the sizes.** A shard costs its slowest holder's time in any stage, and one microbatch's way through the
  pipeline on its faster holders. With overlap, the period is the larger of the first and half of their sum. Each microbatch goes to the shard that then ends first.
  A change, or a further shard, must gain 3%. That takes the leader 0.6 ms a step for 24 stages of 10 holders, and 8 ms with 32 holders and 1,024 microbatches.
- **The microbatch count is constant,** so `check` has tried every shape that a full batch gets.
- **A leaver stays for the steps whose layouts counted it.** Otherwise a holder computes two shards in each of them.

## Measured

`benchmarks.slow_servers` and `benchmarks.halved_fleet` in the simulator: 10 holders a stage, 8,192 tokens in 80 microbatches, `update_delay = 1`,
a backlog. Time is virtual, so a seed always gives the same figure. Lists have one figure for each seed.

| Case | 4 shards | `"auto"` | Limit or target |
|---|---|---|---|
| Equal servers, 6 stages: period | 1.71 s | 1.45 s | |
| Recorded speeds of 240 machines, 24 stages, 12 steps: period | 2.39, 2.49, 2.48 s | 1.89, 2.33, 2.04 s | |
| There, the slowest leading holder in each step, in medians of a quarter batch | 2.04, 3.16, 2.12 | 1.56, 1.52, 1.64 | Target 1.3, limit 0.9 |
| A third of the servers three times slower, 6 stages, last 50 of 100 steps: period | 2.45, 2.45, 2.45 s | 1.98, 2.11, 1.97 s | 1.86 s for that capacity |
| Half of the servers, 4 stages: tokens a second | 2,580 | 2,680 | |
| That, as a share of the proportional rate | 1.07 to 1.08 | 0.94 to 0.95 | Target 0.9 |
| After their return, as a share of the first rate | 0.99 to 1.01 | 1.00 | Target 0.9 |

Four shards exceed the proportional rate only because they leave two holders idle in the full fleet. Five holders make two pairs, so `"auto"` leaves one idle in the halved fleet.

With one faulty server among 60, the settled period is 1.57 s for a CPU three times slower, 1.61 s for a link of a tenth, 1.51 s for 45 ms more delay, and 1.71 s
with the server switched off. The steps before it settles take up to 4.3 and 4.8 s in the first two cases.

**Costs.** Gradient traffic is 29 to 34 MB a holder and step either way. When every holder leads, no shard has a third source. A shard can be almost the whole batch,
so `check` reports the memory for that. A job's first three steps have equal shards on all holders, because no speed is known yet: 6.5 s each, against 2.1 s later, on uneven servers.

## Sizes for each stage lost

The first design gave every stage its own boundaries. That needs streams between all pairs of shards, digests by microbatch, and a commit that does not
follow each shard through the stages. `benchmarks.stage_layouts` models 24 stages with recorded speeds, placed at random: of 240 machines
of AMD's family 25, and of 240 Zen 5 machines. It leaves out the update.

| Rule | Family 25: period with 10 and 8 holders | Latency with 10 | Zen 5: period | Latency |
|---|---|---|---|---|
| Equal shards | 2.64, 3.29 s | 3.19 s | 1.75, 2.24 s | 2.57 s |
| **One layout** | 2.19, 2.67 s | 2.57 s | 1.47, 1.84 s | 2.30 s |
| One layout, with the same mix of speeds in all stages | 2.13, 2.66 s | 2.41 s | 1.40, 1.79 s | 2.24 s |
| Ranges of microbatches for each stage | 2.15, 2.48 s | 4.19 s | 1.96, 2.08 s | 3.93 s |
| Interleaved microbatches for each stage | 2.01, 2.44 s | 2.61 s | 1.43, 1.79 s | 2.33 s |

- **Ranges break the pipeline.** If a stage's boundary is lower than the previous stage's, its shard starts with microbatches that the previous stage computes last. Such waits add up over the stages.
- **Interleaving avoids that, and gains 3 to 9%.** The period is that of the stage with the least capacity, and one layout is nearly the best for that stage.
- On 40 machines, two slow servers of one stage cut one shard to 23 of 256 microbatches in all four stages, which looked like a case for separate sizes. But all ten holders of that stage
  were busy for 1.8 to 2.1 s of the 2.3 s period. Only a faster server in that stage would have helped.

A plan can get sizes for each stage as a further field, without changing a stored record.

## What stands in the way

**Speeds change faster than they are measured.** With the family 25 times, a layout from a server's first two steps gives 1.43 medians over three steps, and one that knows all three gives 0.96.
A model of 150 steps with the simulator's slow episodes gave a period of 2.90 s, and 1.84 s if each step's ranking knew its speeds. Holders also work in pairs at the slower one's speed.

| Tried | Result |
|---|---|
| In that model: a half-life of 0.4 or 2.4 steps instead of 1 | 2.84 and 3.06 s |
| The slower of a recent and a lasting speed, or their mean | 2.97 and 3.01 s |
| Sizes closer to equal, or further from it | 2.97 and 2.94 s |
| A strict order, without the 15% by which holders keep their shards | 2.83 s |
| A ranking one step fresher | 2.46 s |
| So, in the simulator: ranking again whenever a holder slows by 15%, not only at commits | 2.07 against 2.09 s over four seeds, and worse in one. Removed |
| Giving the last shard to a fast holder as its second, if its own holder has become too slow | Identical step times, since the rule never applied before the layout had followed. Removed |

## Bugs that the tests found

Scaling a layout to a small batch by its boundaries left a shard empty between others, and its holder's speed meter divided by zero.
Each shard now gets one microbatch first, as far as the rows suffice.
