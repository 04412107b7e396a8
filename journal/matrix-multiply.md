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

## A second pass: short products and threads

Input gradients at 64 tokens stayed at 61 to 67% of the peak, and four cores gave 2 to 2.5 times one. Three early
attempts had gained nothing: blocks of depth 64 (51%), reading B in place in column blocks of depth 32 (63%), and
packing one row at a time (60%). Separate processes could not resolve 5% on this host, so the next benchmark loaded
all variants into one process and alternated them every few milliseconds. Median GFLOP/s over the four layers of a
dense block, with weights from memory:

| Change | Product, width x tokens | Cores | Before | After |
|---|---|---|---|---|
| The first strip's tiles pack B as they read it | Input gradient, 1024 x 64; 3232 x 64; 1216 x 40 | 1 | 96; 92; 93 | 102; 103; 103 |
| An unpacked B in blocks of 128 rows by 512 columns, instead of 32 whole rows | Input gradient, 1024 x 16; 2048 x 32; 3232 x 16 | 1 | 89; 94; 91 | 109; 120; 111 |
| At most 8 rows in a tile if the rows of A are a multiple of 4 KB apart | Forward, 1024 x 16; 2048 x 32 | 1 | 120; 89 | 130; 109 |
| Threads spin for 2 ms instead of 50 µs, with 0.3 ms between products | All three, 1024 x 16 | 4 | 156, 120, 149 | 187, 146, 173 |
| Up to four tasks a thread, for large products | Input gradient, 1024 x 1024, with one slow core; forward, 3232 x 16 | 4 | 259; 267 | 348; 310 |

- Column blocks alone gained nothing (61 to 62). The depth did: a tile of depth 32 spends about a fifth of its time
  loading and storing C. The narrower block only makes room for the depth in the L2 cache.
- Twelve rows 4 KB apart fill one set of the 12-way L1 cache. At width 3232, 8 rows lost 5%, so the limit is conditional.
- The longer spin had been tried before and dropped, because whole-stage timings were too noisy to show it.
- Extra tasks lose 2 to 4% on products under about 0.5 ms a thread, which therefore keep one.
- With depth 128, reading B in place is as fast as packing up to 128 tokens on this CPU. Packing stays from 33
  tokens, because it does not depend on how a cache maps large strides.
- No gain: packing from 9 tokens (50 against 62 at 16 tokens), a packed depth of 64 or 96, and a 256 KB block.
