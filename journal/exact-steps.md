# A step that equals the unsplit model's

## Problem

Version 0.1 averaged the microbatches' losses by rows, and each stage ran a pass when its input arrived. Of the 38
layers and losses in `tests/compute/components.py` that should equal plain PyTorch, 23 fail under that step.
Batch normalization under activation checkpointing writes buffers in the backward pass, so its bits followed the timing.

## The schedule and the spec

All forward passes, one loss, all backward passes. The spec must say which step a record means, and old records
must re-encode to the same bytes.

| Option | Result |
|---|---|
| A trailing field with a default | msgspec 0.23 ignores `omit_defaults` for array-like structs, so every old hash would change |
| A canonical encoder | Four callers would have to remember it |
| The count's field becomes `StepPlan \| int` (chosen) | No caller changes, and a map has room for shards and revisions |

## Injected gradients

An autograd function that returns 1 for an auxiliary loss does so in each microbatch.

| Option | Result |
|---|---|
| Send unweighted gradients, and weight the parameters' | Right for a mean. Wrong for a sum, which was right, and for a balancing loss, which is neither |
| Recompute the stage on the whole batch | Exact, but needs each input's row dimension, and is as serial as one microbatch |
| A trial gives such a job one microbatch (chosen) | Exact. By the pipeline formula, passes take 3.6 times as long at 24 stages and 4 microbatches |

Only the last was built. The same rule covers parameter writes, counters and outputs without rows. A running job
finds an injection by calling the backward code again with zeros. A second forward pass would also do, but could miss
the microbatch in which a counter turns the loss on.

A job of version 0.1 had no trial. Where its outputs cannot be joined, it keeps the mean by rows. A time-major
output with as many time steps as rows looks joinable. Falling back on that coincidence left an ordinary masked loss
inexact, so the executor tests whether the joined gradient is a multiple of a microbatch's own.

## Plain attributes

| Option | Result |
|---|---|
| Refuse any change | Refuses caches, `weight_norm` and debugging counters, which worked |
| Reset after each step | Replays, but a counter silently never advances |
| Store every change | Attention maps and timestamps enter the digest |
| Store what a step reads, and refuse a read of the rest (chosen) | Needs `__getattribute__` on users' classes |

## Cost

One middle stage, old and new steps alternating in one process, thread time, three runs on a loaded host.
Up to `4c704af5`, `python -m benchmarks.stage_step --without guards` ran the old step.

| Width, microbatches | Step, ms | Added, ms |
|---|---|---|
| 64, 4 | 3.5 to 4.5 | 0.6 to 0.8 |
| 320, 16 | 35 to 44 | 2.7 to 4.3 |
| 1,024, 8 | 115 to 145 | 0.8 to 2.5 |

Seeding NumPy and `random` takes 0.03 ms a pass. On four stages of 309 MiB, the manifest takes 4.8 s instead of 5.2, and
`check` 22 s instead of 13, in the same memory (one run each).

## Wrong guesses

- "An attribute that is written before it is read is scratch." A rotary cache is, and its stored length vouches for it.
- Objects were named by their dict keys. Hooks' keys come from a global counter, so a new holder's digest differed.
- The loss's side channels were compared with the built model, not with the step's start. A counter in
  `compute_loss` then passed the trial and halted step 2.
- "PyTorch's optimizers follow `lr`." ASGD lags a step, and Adafactor caps it. The scale now applies to the update.
- Deferred weight gradients were wrong if a hook wrote its gradient in place or called `autograd.grad`.
- Following the imports of `transformers` pinned 21 libraries, HTTP clients included. The search now stops at a library with a version.

These came from directed cases and the first 40 random jobs. A further 2,600 random jobs found nothing.
