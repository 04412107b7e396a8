# The gradient codec

## Problem

A stage of the reference job has 327 MB of gradient, and its 1 Gbps link carries 250 MB in a step. At 4 bits the exchange
still takes a third of the step, so 2 bits had to work. Error feedback was ruled out: its buffer would be state that belongs
to a shard, and any holder may compute any shard. Without it, a bias accumulates, so bias matters more than noise.

## Schemes

`python -m benchmarks.gradient_schemes` encodes four shards, adds them and encodes the sum. Cells are the squared error and
the squared bias at 2 bits, relative to the sum's squared norm. A *round* is random signs and a Hadamard transform of 64
elements. Rotated blocks get Lloyd-Max levels, and the scale that makes the error orthogonal to the block.

| Scheme | Normal | Equal shards | One element 30 times larger | One shard 10 times larger |
|---|---|---|---|---|
| Stochastic rounding | 1.259 / 0 | 0.493 / 0 | 11.2 / 0.001 | 0.815 / 0 |
| One round, as first designed | 0.279 / 0 | 0.164 / 0 | 0.294 / 0.067 | 0.274 / 0 |
| Two rounds, one rotation for all shards and the sum | 0.280 / 0.003 | 0.128 / 0 | 0.207 / 0.008 | 0.161 / 0.027 |
| **Two rounds, a rotation for each** | 0.277 / 0 | 0.164 / 0 | 0.287 / 0 | 0.274 / 0 |

- One round turns an outlier into 64 values of nearly equal magnitude, right at the 2-bit threshold of 0.98 deviations.
  The small elements then decide every code, and come out amplified. A second round makes the block normal.
- A shared rotation would let a reducer add without any transform, and has less error in three columns. But a large piece
  plus small ones rounds back to the large piece's codes, so the small shards are dropped in every step.
- At 4 bits no scheme has a measurable bias, and rotation lowers the error from 0.041 to 0.018, or from 0.40 to 0.019 with
  an outlier. All widths use the same rotation, to have one code path.

The header has 13 bits of scale and 3 bits that name the rotation, so `add` need not know which shards are absent. Against a
float32 scale it saves 10% of the bytes at 2 bits, and the native codec's error on normal shards is no higher than in the
table. With more than seven shards, rotations repeat among pieces, but never between a piece and the sum. At 8 bits a
13-bit scale would add as much error as the codes, so there the scale is rounded up first, and the levels are uniform.

## Speed

The kernels are written once, on the compiler's vector types. Reductions fold a block in halves, so 4, 8 and 16 lanes give
the same bits. [The measurements](measurements-components.md#gradient-codec) have the times: encoding takes 2 to 3 times as long as reading the gradient, so it
misses the memory roofline by 12 to 20 ms a step. Attempts to close that, in ns a block from the cache (2 bits, AVX-512, a
busy host, runs within about 10% of each other unless a range is given):

| Variant | Encode | Decode |
|---|---|---|
| One block at a time | 41 to 59 | 27 |
| **Each phase on 8 blocks** | 45 | 20 |
| Also four blocks' butterflies interleaved | 47 | 18 |
| No zeroed code array, and masked increments | 41 | 19 |

I guessed that the butterflies' latency bound the encoder, and then that a `rep stos` did. Neither gained much, and masked
increments slowed AVX2 by 13% at 4 bits. The remaining suspect is the chain of two reductions, a square root and a division.
I stopped there, since encoding overlaps a transfer that takes ten times as long.
