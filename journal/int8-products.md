# int8 products

## The problem

The reference stage, one dense block of width 2,624, has 82.6 million weights. Its three products cost 0.5 GOP a token, so
2,048 tokens need 1.2 to 1.7 s at the float32 peak of four cores. Each microbatch also reads 330 MB of weights in each pass,
and 46 such passes are serial hops.

All figures are from one shared Zen 5 host with 32 virtual CPUs and a load average of 10 to 88. The same code varied by a
factor of two within minutes. So variants alternated inside one process, and differences under 3% mean nothing.

## The roofline

Four cores, at 2,750 GOP/s of `vpdpbusd` and 55 GB/s. "Measured" is the best sample, and then the range of medians.

| Part | Bound | Limit, ms | Measured, ms |
|---|---|---|---|
| Four products, 16 tokens | 83 MB | 1.5 | 2.0; 2.4 to 2.7 |
| Four products, 32 tokens | 5.3 GOP | 1.9 | 2.7; 3.2 to 4.1 |
| Four products, 64 tokens | 10.6 GOP | 3.8 | 4.8; 5.5 to 6.6 |
| Whole forward pass, 32 tokens | | 1.9 | 2.8; 4.5 to 6.8 |
| Whole backward pass, 32 tokens | | 1.9 | 3.3; 5.5 to 8.0 |
| Weight gradients and norm, 2,048 tokens | 338 GOP, then 0.7 GB | 135 | 127; 170 to 229 |
| Update, hash and quantization | 3.1 GB | 57 | 52; 63 to 160 |

The best samples beat two limits because the clock and the bandwidth vary too: one core's peak was between 620 and 880 GOP/s.
With the host's CPUs oversubscribed, passes took 9 to 13 ms. The tile alone, streaming 96 MB of weights from memory for 32
tokens, reaches 95% of the register-only rate measured beside it (750 of 787 GOP/s), and 89 to 92% with four processes.
What remains in a pass is outside the products: attention, GELU, normalization, copies and Python take 35 to 45% of it.

## Decisions

**One set of integers for both passes.** The input gradient sums over a weight's rows, so a scale per row cannot be factored
out. A second quantization by columns needs every row before it can start, and so cannot run inside the update. Instead the
rows' scales multiply the output gradient before that is quantized. Quantization then needs 16 rows at a time, and the backward
pass differentiates the very weights that the forward pass used. One NaN in a weight makes the whole input gradient NaN, which
skips the same steps. The integers are stored in both orientations, so one kernel serves all three products.

**Blocks of 1,024 terms.** 1,024 x 127² is below 2^24, so a block's sum is exact even as a float32. That one rule prevents
overflow, confines an outlier to its block, and is the cache blocking.

**Output gradients are dithered for the weight gradient.** The first version rounded them to the nearest integer, and cost
0.81% of validation loss on text in one seed. An exact weight gradient in the output layer alone gave 0.03%, and stochastic rounding
there 0.08%: a softmax has a few large gradients and many small ones of the other sign, which became zero. The dither is a hash
of the value's bits, so it needs no seed. It trades that bias for noise. See `learning-tests.md`.

**AVX2.** `vpmaddubsw` on |b| and a x sign(b) cannot saturate. It takes four instructions for 32 products, and reached 126 to
136 GOP/s beside a float32 peak of 93. Seven-bit weights would save one instruction, but all forms must share the bits.

**The cache is invalidated by events, not by version counters.** A write through `weight.data` changes no counter that the
layer can see, but it does move the parameter off the immutable image. So an entry is trusted only while the parameter has the
image's address. Entries are refilled at the end of each update or load, because in the first pass 24 stages would do it one after another.

**Layers with fewer than 32 inputs or outputs stay float32.** That was decided by arithmetic and not measured: quantizing an
operand costs about as much as multiplying it by so few columns, and such layers usually see raw inputs or produce the forecast.

## Each change by itself

| Change | Without | With | Kept |
|---|---|---|---|
| Tiles prefetch the next part of the weight at an even rate, 32; 64; 256 tokens, GOP/s a core | 476; 560; 675 | 705; 714; 732 | Yes |
| Blocks of 512 or 256, L1 prefetches, interleaved panels | 702 | 685 to 705 | No |
| The tile's loop as a separate function, against GCC's register copies | 750 | 746 | No |
| Non-temporal weight prefetches, forward plus backward pass in four runs, ms | 12.9, 10.5, 21.2, 18.1 | 12.4, 10.1, 20.3, 18.1 | On AMD |
| Threaded `clone` and `cat`, the same | 12.9, 10.5 | 12.4, 10.4 | No: every small copy would pay for a Python wrapper |
| Quantizing inside Adam's pass, two runs, ms | 155, 152 | 160, 150 | Yes. It saves a read of 6 ms, which the noise hid |
| Software prefetch in Adam's loop | 160, 150 | 148, 151 | Yes |
| Four Adam tasks for each thread | 160, 150 | 145, 148 | Yes. Both together: 145, 136 |
| Adam blocks of 2^18, 2^17, 2^16 elements, to hash from the cache | 149 | 175, 197, 306 | No: handing over the GIL costs more |
| Smaller ranges for the product's threads, mean ms of a pass's products | 5.8, 5.1 | 5.7, 5.2 | No |
| Idle threads spin for 0.1 ms instead of 2 | 6.8, 6.8 | 7.5, 7.7 | No |
| They spin for 8 ms | 5.4, 5.1 | 5.6, 5.8 | No |
| Pool threads pinned to the CPUs that the caller is not on | 5.4, 5.1 | 5.8, 5.1 | No |
| All four threads pinned | 6.7, 8.5 | 5.4, 7.4 | No: executors that share CPUs would all run their serial code on the first |

The last five rows ran on four CPUs that other processes also used, the second figure with two more bursty processes.

## Wrong guesses

- The first version ran at 75% of the peak, and its loop had register copies, so I blamed the compiler. Linked into one
  program with a bare loop, it ran at 95%. The rest was the host.
- One benchmark then showed 93% for whole products. It had skipped the quantization, and so read the kernel's zero page.
- Pinning needed a callback before the pool's blocking wait, and I returned early when the spin had got the lock. The predicate
  can turn false between the test and the lock, so a thread ran a task of a finished product. That version was never on main.

## Not tried

CPUs with only 256-bit VNNI, or with AMX, use the AVX2 or the AVX-512 kernel.

## The method

Values that share a scale are rounded to the nearest of 255 levels, of which the highest is their largest absolute value.
Each block of 1,024 terms is summed as integers, and the blocks are added in float32, so no sum overflows.

| Operand | Shares a scale |
|---|---|
| Weight | One output feature's row. Both passes use the same integers |
| Input, in the forward pass | Up to 1,024 features of one token |
| Output gradient, in the backward pass | Up to 1,024 features of one token, each multiplied by its weight row's scale |
| Input and output gradient, for the weight gradient | Up to 1,024 tokens of one feature |

For the weight gradient, output gradients are dithered by a hash of their bits, which keeps the sum of many small ones.
In the passes, a token has *outliers* if the integers of one of its groups have a mean magnitude below 4. Its rounding errors are then
quantized and multiplied too, which doubles that token's arithmetic and gives it about 16 bits. A language model's output layer
[needs that](int8-outliers.md). The built-in forecaster always uses one product. Weights stay at 8 bits, so compare the loss with float32.
A NaN or an infinity makes every output that uses its scale NaN, and the update is skipped as in float32.

int8 applies to every product of activations with a two-dimensional parameter or its transpose, whichever module or function
computes it: `nn.Linear`, self-attention in `nn.MultiheadAttention`, GPT-2's `Conv1D`, `functional.linear`, `addmm`, `matmul` and `@`.
The parameter may be frozen. `livestage check` prints the share of the arithmetic that runs in int8. These stay float32:

- Layers with fewer than 32 inputs or outputs, parametrized layers, and layers whose parameters have gradient hooks.
- A subclass of `nn.Linear` that does not override `forward`. Use one to exempt a sensitive layer.
- Convolutions, batched products, `einsum`, and products with a slice of a parameter or with the parameter on the left.
- Backward passes that the forward pass starts, such as a gradient penalty's.

int8 steps also run these float32 operators faster than PyTorch does, and round them differently:

- GELU on a contiguous input, and `nn.RMSNorm`.
- `NewGELUActivation`, `LlamaRMSNorm`, `LlamaMLP` and Llama's rotary embedding in `transformers`. Any module whose `forward` has the same instructions
  as one of the first three counts, as those of Qwen and Mistral do.
- `scaled_dot_product_attention` without `attn_mask` or dropout, on up to 2,048 queries and as many keys, with a head width that is a
  multiple of 16 up to 128. It may be causal, and may have grouped heads.
- Arithmetic, copies, `cat`, sums, softmax and layer normalization, unless they are in place. They are split into four parts, whatever the core count.
- Dropout. A mask takes one number from the generator, so it differs from a float32 step's.
- The built-in forecaster's dense block, whose passes are one native call each. A subclass of the forecaster runs
  the block's operators one by one.

In the dense block's passes and in the weight gradients of a sharded step, no thread waits for one that has lost its CPU to another
process or to the hypervisor. It repeats that thread's task instead. The journal has the measurements of [that](stolen-cores.md),
of [a holder's whole step](holder-roofline.md) and of [other models](user-model-speed.md).

The update quantizes each weight into a cache outside the state, which takes 2 bytes per weight. A weight that model code
writes during the passes is quantized again at each use.
