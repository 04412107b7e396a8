# The matrix product

## Problem

Stock PyTorch multiplies with MKL, whose summation order depends on the CPU model. MKL's portable setting
(`MKL_CBWR=COMPATIBLE`) ran a 1024 x 1024 product at 25 GFLOP/s on a Zen 5 core, against 37 by default and 113
with the kernel below, all in the same minute on a loaded host. Every holder computes every step, so this rate
sets the step time and the catch-up time.

## Roofline

A Zen 5 core issues two 16-lane FMAs a cycle, which measured 140 to 190 GFLOP/s. The fastest rate at which any
product read weights from memory was 13 GB/s. A product of t tokens does t/2 operations per weight byte, so it is
memory-bound below about 25 tokens.

## The order

Each output is one FMA chain over the inner dimension. Vector lanes hold different outputs, so the vector width,
the tile shape, the blocking, the operand layout and the thread count cannot change bits. Splitting the inner
dimension over lanes or threads would make every one of those part of the format. The price is that an output
vector uses one lane per token or feature: 8 tokens fill half an AVX-512 register.

Two exceptions showed up in design:

- An FMA with two NaN operands returns one of them, chosen by the instruction encoding. Boundary tensors are
  hashed even when they are not finite, so every tile stores one canonical NaN.
- A dot product has one output. It uses 64 fixed chains, since one would run at the FMA latency.

## Each change's own gain

Percent of the FMA peak as forward / input gradient / weight gradient, with one change removed per column. Median
of three alternating runs, weights from memory, on a host with three runnable threads per core. Differences under
8 points are noise.

| Tokens, layer | All | No prefetch | No choice of orientation | Always pack B | No half-size blocks |
|---|---|---|---|---|---|
| 8, 320 to 320 | 24 / 29 / 21 | 19 / 18 / 19 | 7 / 19 / 19 | 26 / 15 / 23 | 23 / 26 / 24 |
| 16, 320 to 1280 | 54 / 45 / 42 | 27 / 29 / 41 | 23 / 39 / 38 | 52 / 30 / 38 | 54 / 42 / 40 |
| 16, 3232 to 3232 | 65 / 42 / 45 | 55 / 26 / 45 | 24 / 40 / 39 | 61 / 37 / 51 | 62 / 42 / 46 |
| 64, 3232 to 3232 | 77 / 63 / 75 | 75 / 52 / 74 | 57 / 58 / 68 | 74 / 63 / 71 | 72 / 63 / 61 |
| 256, 3232 to 3232 | 76 / 75 / 81 | 75 / 72 / 84 | 71 / 75 / 75 | 74 / 79 / 75 | 77 / 72 / 78 |
| 1024, 2048 to 2048 | 74 / 73 / 69 | 73 / 74 / 73 | 79 / 77 / 73 | 73 / 78 / 69 | 75 / 73 / 71 |

- **Orientation.** A forward pass multiplies by the transposed weight. Computing the transposed product makes the
  weight the broadcast operand, which is read in place, and transposes only the few tokens. It gains 2.3 to 3.4
  times at 8 to 16 tokens, and nothing from 256.
- **Prefetch.** Tiles fetch the next block at an even rate while they compute: 1.6 times for input gradients at 8
  to 16 tokens, 1.2 times at 64. The first version walked one contiguous range, which a column block of the weight
  is not, and left 64 tokens at 60%. The second walks rows.
- **Reading B in place** gains 1.1 to 1.9 times for input gradients of up to 16 tokens. At 28 tokens it is no
  better than packing, and at 64 it was worse (52% against 60%).
- **Half-size blocks** for up to 128 rows show no gain beyond noise here. On a quiet host, quarter-size blocks
  were no better than half-size ones.

## What did not work

- The first benchmark measured the peak once, at 187 GFLOP/s, and every large product came out at 60% of it. The
  suspects were power throttling on random data, and the loads in the inner loop. A register-only loop gave the same
  rate on zeros and on random data, and varied from 141 to 172 between runs: the host's rate changes within
  seconds. The benchmark now measures the peak between samples, and the same kernel measured 74 to 86%.
- A 256 KB block of B lost up to 15 points on large products, and a depth of 192 up to 11. Reading 8 rows of an
  unpacked B side by side gave 37%, 16 rows 46% and 32 rows 51%.
- AVX2 masked loads crashed qemu 7.2, which faults on unused lanes in an unmapped page. A ten-line C program
  reproduced it. The AVX2 form now avoids a masked load that crosses a page.

## Open

Input gradients at 28 and 64 tokens stay below 75% of the peak: they pack the whole weight for few rows.
Three further attempts at 64 tokens and width 3232 gained nothing over 61%: blocks of depth 64 (51%), reading
B in place in column blocks (63%), and packing one row at a time (60%). Packing inside the first tile is untried.
