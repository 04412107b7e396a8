# A holder's step against the hardware limit

## Where the time goes

A shard of 4,096 tokens is 338 billion multiply-adds in each of the forward passes, the backward passes and the weight gradients. On the fleet's Zen 5
machines, a loop of only `vpdpbusd` runs at about 1.05 trillion a second, so each needs 0.32 s. One such server took 0.50, 0.51 and 0.55 s, while it also ran
its worker and its network.

```
taskset -c 0-3 python -m benchmarks.holder 'OLD/src forecaster' forecaster --tokens 4096 --microbatch 128 --interference none worker
```

On a shared Zen 5 host, the same step without a worker took 1.15 s (0.99 to 1.26). The register-only loop ran at 470 to 690 GOP/s a core, depending on the
host's other load, which gives a limit of 0.73 to 1.08 s. These are the samples of all four threads:

| Part | Share |
|---|---|
| The int8 tile | 73% |
| Pool threads that wait for Python | 5% |
| The gradient codec, with three quarters of the sums that other holders would add | 6% |
| Quantization and packing | 4% |
| GELU | 2% |
| Attention and normalization | 2% |
| Waiting between phases | 1.5% |
| Adam, hashing, Python and the rest | 6% |

**Memory does not limit the tile.** Weights from the L2 cache and from memory gave the same rate, 70 to 87% of the register-only loop. Even operands in the L1 cache
did. The loop had 45 instructions for 12 cycles, and I attribute the loss to the core's other hardware thread, which takes half of the dispatch slots:
on the CPUs where the register-only loop was fastest, all variants below were equal.

## Each change by itself

None changes a bit. Rates are GOP/s on contended CPUs.

| Change | Without | With | Kept |
|---|---|---|---|
| [No thread waits for a preempted one](stolen-cores.md), step beside a worker, ms | 853 | 776 to 810 | Yes |
| The bare loop unrolled four times | 379, 397, 427 | 404, 444, 449 | Yes |
| Also embedded broadcasts in four of eight rows | | 427, 473, 476 | Yes |
| In all eight rows | | 428, 467, 469, but up to 24% less on a free core | No |
| Tiles of 6 x 64, 5 x 80 and 12 x 32, unrolled | 404, 444, 449 | 385 to 467 | No |
| The kept loop in whole products of 128 tokens | 520 to 533 | 539 to 561 | Yes |
| The weight gradients' operands in reused huge pages, time of the pieces | 1 | 0.97 | Yes. It keeps up to 170 MB resident |
| The whole heap in huge pages, time of the step | 1 | 0.97 | No: glibc reads that setting only at `exec` |
| A fused instruction in the codec's Hadamard stages | | Not resolved | Yes |

Together, in seven rounds, a step took 0.98 of its earlier time without a worker, and 0.87 beside one. About 4 points of each are the update's, which also changed.

**AVX2 was unchanged** until [a later tile](avx2-products.md), at 1.70 s for 1,024 tokens against 1.68 before, and 0.36 with VNNI. Its four instructions for 32 products ran at 113 to 150 GOP/s here.
16-bit operands gave 97 to 158, and Winograd's inner product 99 to 182, at the upper ends without any loads. Three instructions gave 140 to 177, but can saturate.
No Zen 3 CPU was available, and the fleet had none.

**Queued microbatches are not coalesced.** A pass has 0.4 ms of Python and about 0.3 ms between the processes, whatever its size. On the fleet,
128 tokens instead of 64 saved 12% of the passes. Coalescing would get the same where calls queue up, but a coalesced result makes the next stage coalesce too,
so the hops of the critical path grow. Overlapped steps also queue only one backward pass at a time.

Larger microbatches bound its gain in the executor. With 6,144 tokens, a step of 128-token microbatches took 1.56 s (1.54 to 2.02), which is 0.98 trillion multiplications a second, with the codec and the update.
In the same five rounds, 64 tokens took 1.06 of that, 256 took 0.99, and 512 took 0.97. The sums and the update were 4% of it. That leaves out the calls between the processes.

## What stands in the way

The tile is three quarters of the step, at about 85% of what the core has left. Everything else together could gain a quarter, in parts of 1 to 5%. More needs fewer
multiplications, and the sums in Strassen's method do not fit in eight bits.

## Wrong guesses

- Fewer phases and fused GELU would speed up idle cores. They changed nothing there.
- Random operands would lower the clock, and so explain the gap to a loop on zeros. They cost 0 to 6%.
