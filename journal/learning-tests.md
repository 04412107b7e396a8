# Learning tests of the approximations

## Problem

int8 products, few-bit gradients and 16-bit boundaries may together cost 1% of validation loss. Logs replay bit for bit, so
their rounding cannot change after a release. The only evidence was a simulation with 150,000 parameters.
`benchmarks/learning` trains 22 million with the product's executor. `docs/approximations.md` has the final table.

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
