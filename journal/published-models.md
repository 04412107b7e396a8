# Accepting published models

New users' models were refused, or passed `check` and halted later. Each fix narrows a rule, and `guards/` did not grow.

| Problem | Choice | Rejected or failed |
|---|---|---|
| `save_pretrained` renames and splits tensors | `from_pretrained` converts the stored tensors whenever version 0 is built, if the file has a name that the module lacks. Releases refused exactly those files, so no job's bits change | A converted temporary file, which the manifest's path, `cluster up` and `recover` would all have to find |
| Obsolete masks in a checkpoint | An unused tensor is refused only if, apart from indices, its module has tensors in the model | Ignoring all unused tensors, which would silently drop a deeper checkpoint's last blocks |
| A buffer that grows | It is stored as an attribute while its shape differs from the built one | The same for saved buffers, whose exports would be stale |
| A mask that the root module builds | Each stage keeps its own copy, if the copies are equal and the module caches a tensor | Equality alone. It accepted a counter in a layer that two stages share, since both counted to the same value |
| `torch.compile` | The `force_eager` stance, which keeps `_orig_mod` in names, as in plain PyTorch | `TORCHDYNAMO_DISABLE`, which changes those names |
| `create_optimizer` names a layer | A second call, with the unsplit structure | Always passing that structure, which changes the groups of released jobs |
| `loguru` repeats every step | Its clock reads count as those of `logging`. A repetition disables `write` on the streams themselves | Redirecting `sys.stderr`, which a logger has bound at import |

`check` also fed the second step's activations to the next stage's first step. A cache that the first step fills made the stages
branch differently, so it now passes on each step's own.

## The last stage's memory

Width 512, a vocabulary of 128,000, 1,024 tokens in four microbatches, AdamW. Peak resident size of one process over three steps,
with equal state digests before and after:

| | Before | After |
|---|---|---|
| The whole model in plain PyTorch | 3.66 GB | |
| The last stage's executor | 4.54 GB | 3.49 GB |
| The same with `compute_loss_weight` | 2.96 GB | 2.70 GB |

The logits take 0.52 GB. The microbatches' outputs and their concatenation both stayed alive during the loss's backward pass,
which is the second row's gain. The deferred weight gradient concatenated all output gradients before it freed any, which is the third's.

## `check`'s peak memory

A formula cannot know a model's activations, so `check` measures its own peak in two steps, and adds an image for pins and the
worker's process. Against the proportional set size of real holders over five steps:

| GB | `check` | Holders |
|---|---|---|
| distilgpt2, stages 0 and 1 | 4.1, 2.4 | 4.09, 2.51 |
| ViT-base, stages 0 and 1 | 2.0, 2.6 | 2.03, 2.08 |

The disk figure follows from the retention rules, and was not compared with a long run.
