# The speed of users' models in int8 steps

## The problem

A transformer block from a library was much slower than the built-in block of the same size. The worst was GPT-2, whose `Conv1D` is no `nn.Linear`, and so silently
got neither int8 nor deferred weight gradients. In six layers of SmolLM2, the products were a third of the calling thread's time. Attention took a fifth,
and most of the rest was elementwise operators on one thread, and Python.

```
taskset -c 0-3 python -m benchmarks.holder forecaster encoder llama gpt2 --microbatch 256
taskset -c 0-3 python -m benchmarks.holder 'smollm2 --stock' smollm2 --width 576 --layers 6 --row 256 --microbatch 256
```

The host was a shared Zen 5 machine whose speed varied twofold. So variants alternated after each step, and the tables have the median ratio within a round, over 3 to 9 rounds.

## Results

One block of width 2,624, with rows of 16 tokens, against the built-in one. **The target of 1.15 is missed.**

| Block | Microbatches of 64 tokens, before | After, two runs | 256 tokens, after |
|---|---|---|---|
| `TransformerEncoderLayer` | 1.61 | 1.38, 1.42 | 1.17 |
| Llama | 2.19 | 1.69, 1.75 | 1.29 |
| GPT-2 | 8.2 | 1.55, 1.65 | 1.43 |

Against stock PyTorch with bfloat16 autocast, on 2,048 tokens. Ours also encodes and adds the gradients, and hashes the state. SmolLM2's target of 0.67 is missed too.

| Model | Before | After |
|---|---|---|
| Six layers of SmolLM2, rows of 256 tokens, two runs | 1.05, 1.04 | 0.81, 0.73 |
| Three layers of BERT with dropout, rows of 128 | 0.84 | 0.64 |
| Two layers of Qwen3, width 960, rows of 1,024. Nothing was tuned for it | 1.08 | 0.70 |

The built-in block with rows of 128 tokens is now fused too, and takes 0.74 of its earlier time.

## Decisions

Everything that changes bits applies from `compute_version` 3. The changes were timed together, so a gain of its own is a share of the profile.

**Products are recognized at `mm` and `addmm`,** in autograd's layer of the dispatcher. Every Python route leads there, and no other operator pays. A `TorchFunctionMode` would slow all
of them, and patched functions would miss TorchScript. A transposed view counts only if its gradient goes straight to the parameter, so a custom function between them still runs.
Such a weight is quantized at its first use, because the build cannot tell an operand from a table of positions.

**Elementwise operators are split through the linkage table.** A Python wrapper costs as much as one of them. Four parts on any core count give equal bits on every server, although not those of one part.
In-place operators are left out, since `x[:, 1:] = x[:, :-1]` would race between parts.

**Attention** runs in blocks of 32 queries, which allows long rows, and skips what a causal mask hides. Short rows keep their bits. With SiLU, it fell from 19% to 11% of SmolLM2's step.

**Dropout** drew each element from one Mersenne Twister, which took a fifth of BERT's step. A mask is now a hash of one draw, and takes under 1%.

**The contract's comparison of containers** is native. It had taken 6% of SmolLM2's step. Its own gain was not timed.

## A wrong guess

`QuantizedWeight` already has both orientations, so `Conv1D` first used it as it is, with a scale for each input feature. Tests with random weights passed. On trained weights it was much worse:

| DistilGPT2, 512 tokens of this manual | Loss | Cosine of the blocks' gradient with float32's |
|---|---|---|
| float32 | 3.715 | 1 |
| Blocks in int8, a scale for each input feature | 3.770 | 0.90 |
| Blocks in int8, a scale for each output feature (kept) | 3.702 | 0.99 |
| Only the output layer in int8 | 3.832 | 0.34 |

The kept form transposes the weight once a step. The last row had [another cause](int8-outliers.md). No training run has compared `Conv1D`, frozen weights or the new masks with float32.

## What stands in the way

A pass of a library's block has 3 to 7 ms more than the built-in one's 5, and no part of that is large. In the encoder layer's step, the interpreter has 18% of the calling thread's samples, with cold caches
after each product, and PyTorch's kernels 8%. Closing that needs a recorded graph that runs without Python, which would skip model code that has effects. Attention with
`attn_mask` or dropout still uses PyTorch's kernels, and convolutions and batched products stay float32.
