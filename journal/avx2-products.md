# int8 products without VNNI

## The problem

A CPU with only AVX2, such as Zen 3, ran the products 4.7 times as slowly as one with AVX-512 VNNI. All forms must give the same bits, so no operand may lose a bit, and nothing may saturate.
No Zen 3 CPU was available. All figures are the AVX2 form's on a shared Zen 5 host at 3.1 GHz.

## The limit

In register-only loops, a core ran 4 vector instructions a cycle, of which 2 could be multiplications, and 5 with broadcasts among them. The old tile has 4.25 instructions for 32 products, which allows 184 GOP/s. It reached 162.
So only fewer instructions help.

| Method | Vector instructions for 32 products | Exact |
|---|---|---|
| `vpmaddubsw` on \|b\| and a x sign(b), then widen and add | 4.25 | Yes. The old tile |
| 16-bit operands, or Winograd's inner product on them | 4 and more | Yes. [Neither was faster](holder-roofline.md) |
| `vpmaddubsw` on b + 128 and a | 3, of which 2 multiply | Only if \|a0 + a1\| <= 128 |
| **Two of those added in 16 bits, less 128 times the sum of a, and widened once** | 3, of which 1.5 multiply | Only if also \|a0\| + ... + \|a3\| <= 258 |
| Four of them | 2.5 | The second limit then covers eight values, which fails for a third of normal data. Not built |

Both limits depend only on A, and hold for every B. Eight values of a row that exceed one are split into two terms of at most 64 each, and the second term goes to a list. Normal data, quantized to a deviation of 37,
needs that in about 6% of the cases. A tile with over 20% uses the old method.

## Each change by itself

One tile on operands in the L2 cache, in GOP/s, by the deviation of A's integers. Medians of 300 alternating runs:

| Deviation | 10 | 30 | 37 | 73 | All at the limit |
|---|---|---|---|---|---|
| The old tile | 162 | 156 | 152 | 158 | 157 |
| The new one, which splits A in each tile, without the fallback | 211 | 199 | 176 | 81 | 66 |

That form, with a fallback at 10%, gained nothing in a whole step (1.04 of the old time). Each thread now keeps the split rows of a strip for all its columns, which makes a longer list affordable.

```
taskset -c 0-3 python -m benchmarks.holder 'OLD/src forecaster' forecaster --form avx2 --microbatch 128 --tokens 1024
```

| Time of the new form over the old, with equal digests | Step | Forward | Backward | Weight gradients |
|---|---|---|---|---|
| Microbatches of 128 tokens, two runs | 0.90, 0.91 | 0.89, 0.89 | 0.82, 0.83 | 0.95, 0.96 |
| One microbatch of 1,024 | 0.94 | 0.96 | 0.95 | 0.92 |

The benchmark's untrained activations are normal, which is a hard case. The weight gradients of the first row repeat one microbatch, so their integers are larger than in a job.
A tile that falls back pays for the attempt, once for each strip. Each thread keeps 15 KB for each tile and block of its strip, or 1.6 MB for the reference block.

## What stands in the way

The new tile's limit is 248 GOP/s with its broadcasts, against about 790 with VNNI. So such a CPU stays three to four times as slow, and I know no exact method that changes that.
Seven-bit operands would remove the splitting but not an instruction.

## A wrong guess

I expected `vpsignb` to share the two multiplying pipes, which would have made the gain twofold. On Zen 5 it does not. Zen 3 may differ.
