# Learning tests of the approximations

## Problem

int8 products, few-bit gradients and 16-bit boundaries may together cost 1% of validation loss. Logs replay bit for bit, so
their rounding cannot change after a release. The only evidence was a simulation with 150,000 parameters.
`benchmarks/learning` trains 22 million with the product's executor. [Results](#results) has the final tables.

## Making the test able to fail

**Real traffic is insensitive.** Discarding half of every batch costs 0.8% on CESNET, and a learning rate three times too low
costs 0.9%. Both would pass. The text task, which repeats no row, is the real test.

**The learning rate must be float32's best.** Text, seed 0, before the dither below:

| Rate | 0.0001 | 0.0003 | 0.0006 | 0.001 | 0.002 | 0.004 |
|---|---|---|---|---|---|---|
| float32 | 2.253 | 1.979 | 1.862 | **1.818** | 1.902 | 2.113 |
| All approximations, 2 bits | | | | 1.824 | 1.883 | 2.053 |

Above the best rate the approximations *win* by 1 to 3%, probably because their noise enters Adam's denominator and lowers
the effective rate. On traffic, rates of 0.0001, 0.0003 and 0.001 gave 0.964, 0.955 and 0.956.

## What it found: a bias in the int8 weight gradient

With rounding to nearest, int8 alone cost 0.75% on text (0.70 to 0.81), but only 0.29% together with four shards, 4 bits and
16-bit boundaries, and 0.43% with 2 bits. I had expected 2 bits to be the risk, and the combination to be the worst case. Had
only the combinations been run, they would have passed.

More approximation could only help through the shards: a weight gradient's operands share a scale over a shard's tokens, 128
instead of 512. In the output layer, a class's column has a gradient near -1 for the few tokens of that class, and a small
probability for all others. Those below 1/254 round to zero, and they all have one sign. Text, seed 1, change from float32:

| int8 with | 512 tokens a step | 1,024 |
|---|---|---|
| Rounding to nearest | +0.81% | **+1.58%** |
| All weight gradients in float32 | +0.03% | |
| Only the output layer's weight gradient in float32 | +0.03% | |
| The whole output layer in float32 | +0.07% | |
| Stochastic rounding of output gradients in the output layer's weight gradient (emulated) | +0.08% | |
| The same in every layer (emulated) | +0.02% | |
| **A dither from a hash of the value, in every layer** | +0.04% | +0.29% |

So the first version missed the limit at the reference job's tokens per shard. Exempting the output layer needs a rule to
find it, and leaves other heavy-tailed gradients biased. The dither needs neither a rule nor a seed.

## Not tested

Longer runs, wider models, large vocabularies, and optimizers other than AdamW. The input gradient still rounds to nearest,
over up to 1,024 classes of a token. That cost nothing with 256 classes, and is the first place to look if a large vocabulary does.

## Results

Each run trains a transformer of 22 million parameters in 7 stages, for 400 steps of 512 tokens, with the workers' executor.
It has the weights, batches and learning rate of its float32 run. That rate was the best tried for float32.

- *Text* predicts the next byte of Python 3.11's standard library, and sees no row twice.
- *Traffic* is the forecaster on CESNET's hourly bytes, validated on the last 20% of each series.

`python -m benchmarks.learning --data cesnet-hourly --value-column n_bytes --results learning.jsonl`

Cells are the change from float32: the mean of three seeds, and the worst seed. The command fails above a mean of 1%.
The runs are from commits up to `759c25f`.

| Setting | Text | Traffic |
|---|---|---|
| Loss in float32 | 1.8221 | 0.9529 |
| int8 | -0.05% (+0.04%) | +0.01% (+0.01%) |
| 16-bit boundaries | +0.02% (+0.03%) | -0.02% (+0.02%) |
| 4 shards, 8 bits | -0.01%, one seed | Not run |
| 4 shards, 4 bits | -0.10%, one seed | Not run |
| 4 shards, 2 bits | +0.08%, two seeds | Not run |
| All three, with 4 bits | -0.04% (+0.15%) | +0.03% (+0.06%) |
| All three, with 2 bits | +0.14% (+0.18%) | +0.14% (+0.27%) |
| The same with 8-bit boundaries | +0.13% (+0.18%) | +0.13% (+0.26%) |
| float32 on half of each batch | +10.48%, one seed | +0.79%, one seed |

The last row shows each task's sensitivity: on traffic, even half the data costs less than 1%, so text is the stricter test.
At 1,024 tokens a step, the most that share an int8 scale, int8 cost 0.29% on text (one seed).

### With `update_delay`

The runs below are like those above, with int8, four shards, 2-bit gradients and 8-bit boundaries. At equal
wall time, the job without the delay gets 73% of the steps, which is the ratio of a model of the reference job's pipeline.

`python -m benchmarks.learning --data cesnet-hourly --value-column n_bytes --results learning.jsonl --baseline all-2-boundary-8 --variants delay no-delay-equal-time`

| Setting | Text | Traffic |
|---|---|---|
| Loss without the delay | 1.8237 | 0.9542 |
| With the delay, at equal tokens | +0.57% (+0.79%) | -0.03% (+0.00%) |
| Without it, at equal wall time | +5.83% (+6.14%) | +0.58% (+0.63%) |
