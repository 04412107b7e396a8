# Splitting an unmodified module

## Problem

A Hugging Face model needed 30 to 45 lines and a rewritten `forward`.

## Options

| Option | Result |
|---|---|
| `torch.distributed.pipelining`, or `torch.export` and `split_module` | Not built. A traced graph fixes the example's branches and Python draws, which the executor otherwise keeps exact |
| Replace other stages' layers by identities | Not built. It is wrong whenever `forward` computes between layers, as PatchTST's rescaling does |
| Repeat the operators between layers in every stage | Not built. `x = x + block(x)` would need every earlier block's output |
| Record each call's result, and replay the records in later stages (chosen) | Equal to plain PyTorch for PatchTST, Llama, GPT-2, BERT, T5's encoder, ViT and Mixtral at small sizes. 2 to 4 ms outside the layer in each forward pass of a 24-stage Llama |

It uses PyTorch's function modes, meta device and registration hooks.

## What crosses a boundary

Weak references cannot tell which tensors `forward` still needs, because autograd keeps their Python objects. Reference
counts can. By themselves they also sent PatchTST's embeddings, which stay in a local variable and are as large as the
hidden states. So references from variables that no later instruction mentions are subtracted. A tensor that is wrongly
omitted raises an error when it is used.

## Wrong guesses

- "A layer affects later ones only through its result and arguments." A temporary forward hook that collected features
  gave a wrong loss and no error. The split output is now compared with the unsplit one when the split is chosen.
- A `torch.from_numpy` tensor that stage 0 wrote was right in stage 1 and stale in stage 2.
- "One synthetic weight at a time needs little memory." Fragmentation of glibc's heap grew the process by 931 MiB for a
  1.3 GB module. With `mmap`, and a trim after each stage, it grows by 117 MiB.
