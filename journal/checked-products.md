# Checked products in place of a second computation

## The problem

Every shard is computed twice, so that the holders' votes find a server that miscomputes. That halves the rate. Integer products allow an exact check for little work: for a vector r,
(A B^T) r equals A (B^T r) modulo 2^32. Would that make `computations_per_shard = 1` about as safe?

## The measurements

[`benchmarks/checked_products.cpp`](../benchmarks/checked_products.cpp) has a tile of the product's shape with and without the check, and injects faults. It is a prototype: no step runs the check.
The check must be inside the tile, because the blocks' integer sums are added as floats, and never stored.

One Zen 5 core, 128 tokens, and a depth of 1,024. Each figure is the median of 301 alternating pairs, in three runs:

| Columns | 576 | 2,640 | 10,512 |
|---|---|---|---|
| The check adds | 4.3%, 4.1%, 3.5% | 3.6%, 3.6%, 2.7% | 3.1%, 2.3%, 2.8% |

B^T r takes as long as 13 to 17 tokens, once for each new B, which is 0.4% of a shard of 4,096. A count of multiplications had predicted 0.5% in all. The rest was not profiled.
The prototype stores the sums and loads them again, so a tuned tile may pay less.

| Injected fault, 10,000 times | Wrong results missed, with random odd r | With r of ones |
|---|---|---|
| A bit of one integer sum | None | None |
| A bit of one lane is stuck during one tile | None | None |
| Two vectors of a row's sums are swapped | None | All |
| A bit of a packed weight, after its checksum | None | None |
| A bit of a packed weight, before its checksum | All | All |
| A bit of a quantized input, before the check reads it | All | All |
| A bit of a scale | All | All |
| A bit of a float32 output | All | All |

## The decision

Two computations stay the default, and the check was not built into the step. It covers the integer tile, which is [73% of a holder's cycles](holder-roofline.md), and the packed weights at rest. It cannot see quantization, the scales,
any float32 operator, the codec, or any activation in memory. So it would find about three of four faults that strike cycles at random, and none of a faulty floating-point unit. That share is an estimate from the profile. A second computation finds all of these.
