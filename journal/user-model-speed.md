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

## Fused layers, and less Python

The next profile of SmolLM2 had no large part outside the products. RMS normalization, the rotary embedding and the gated SiLU were about a fifth, in 20 operators a layer, each of which wrote a new tensor.
They, and GPT-2's GELU, are now one native call each.

| How to find such a layer | Why not, or why |
|---|---|
| By its class name | A later `transformers` can change the formula under the name, and each model has its own copy |
| By its results or operators on a probe | A branch on a shape would be missed |
| By its bytecode, compared with a formula's | Chosen. Equal instructions and globals are the same function |

The contract's observers were the largest part of the Python time: a Llama layer reads 360 attributes, and each read ran three frames. The observer is now native, a frozen struct's fields are no longer compared
after each layer, and the kernels bypass the wrapped methods of `Tensor`. A microbatch of one Llama layer went from 8,747 profiled calls to 5,071 before the last of those.

| Time over the built-in block's, or over stock PyTorch's | Before | Fused layers | Also less Python |
|---|---|---|---|
| Six layers of SmolLM2, over stock, in three runs | 0.75, 0.75, 0.81 | 0.63 | 0.63, 0.66 |
| Llama, 64 tokens, two runs | 1.64, 1.66 | 1.51 | 1.33, 1.47 |
| GPT-2, 64 tokens | 1.58 | | 1.46 |
| `TransformerEncoderLayer`, 64 tokens, to which no fused layer applies | 1.27 | | 1.26 |
| Llama; GPT-2; the encoder layer, 256 tokens | 1.42; 1.46; not run | | 1.34; 1.24; 1.28 |

**SmolLM2's target of 0.67 is met, and that of 1.15 is still missed.** Models that nothing was tuned for took these shares of stock PyTorch's time, with the fused layers. They had two layers of width 768, and rows of 256 tokens.
The variants ran one after the other, and each figure is from the best of three steps.

| Gemma 2 | T5's encoder | GPT-NeoX | Phi-3 | BERT with dropout | GPT-2 with dropout |
|---|---|---|---|---|---|
| 1.05 | 1.00 | 0.77 | 0.76 | 0.57 | 0.56 |

The first two compute attention with PyTorch's float32 operators, because of a soft cap and a learned bias, and have other formulas for their normalization.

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

With 256 tokens, the encoder layer's calling thread spends 3.4% of a step on copies, 2.4% on waiting at the operators' barriers, 4% more than the built-in block in Python, and 4% in PyTorch's other kernels.
The copies include the operands of the deferred weight gradients, which model code could otherwise overwrite. Omitting them was judged not worth a wrong gradient.

A pass of a library's block has 3 to 7 ms more than the built-in one's 5, and no part of that is large. In the encoder layer's step, the interpreter has 18% of the calling thread's samples, with cold caches
after each product, and PyTorch's kernels 8%. Closing that needs a recorded graph that runs without Python, which would skip model code that has effects. Attention with
`attn_mask` or dropout still uses PyTorch's kernels, and convolutions and batched products stay float32.
