# One stage's step

## The problem

A dense 1.5 GB stage (width 3232, 4 microbatches of 16 tokens) was known to take 3.5 s for its passes in
stock PyTorch. A holder must also hash its state and keep the parent version at every step, within 4 times
the state's size in memory. Its three matrix products are 48 GFLOP, about 0.4 s on one core. The update must
read 2 GB and write 1.5 GB.

All figures are from `benchmarks/stage_step.py`, on one core of a shared AMD EPYC host whose load average was
between 3 and 100. The same run varied by up to 1.6 times, so each comparison ran alternately three times, and
the table gives the range of the medians for the phases that the change touches.

## Each change's own gain

| Change (`--without NAME`) | Phases | Stage | With, ms | Without, ms |
|---|---|---|---|---|
| `deferred-gradients` | backward and finish | 1.5 GB, 64 tokens | 355 to 390 | 1,812 to 3,491 |
| | | 15 MB, 16 x 8 tokens | 12 to 18 | 20 to 42 |
| | | 151 MB, 1,024 tokens | 425 to 550 | 359 to 446 |
| `blockwise-adam` | apply | 1.5 GB | 245 to 294 | 308 to 418 |
| | | 15 MB | 3.5 to 6.1 | 5.2 to 6.2 |
| `image-pool` | apply | 1.5 GB | 245 to 294 | 286 to 900 |
| | | 15 MB | 3.5 to 6.1 | 4.6 to 8.7 |

A whole 1.5 GB step takes 0.73 to 1.0 s on one core and 0.52 to 0.72 s on four. The update hardly gains from
threads. A 15 MB step takes 26 to 42 ms.

**Deferred weight gradients.** With few tokens, autograd allocates, writes and adds a whole weight gradient per
microbatch. `nn.Linear` now keeps its inputs and output gradients, and one product per step follows. With 256
tokens per microbatch the sum of the phases was 18 to 27% slower, though the untouched forward pass was 16 to
35% slower in the same runs, so that is within the noise. It stays on because it takes half of the backward pass
off the path that the previous stage waits for.

The first version of the autograd function allocated its output, reshaped, multiplied and added the bias in
Python. At 15 MB its forward pass took 1.7 to 2.0 times the plain layer's. One call to `linear` made that 1.2 to 1.3.
Two cheaper hooks were rejected without measuring: a hook on a product with detached weights, and
`backward(inputs=...)`. Both silently lose gradients when a model calls autograd inside its forward pass.

**The state is the image.** The first plan was ordinary parameters plus a copy per step. Live state, gradients,
the parent, a pin and the new copy would be 4.33 times the state. Now parameters are views of an immutable
image, and the update writes the next one, so `capture` and `load` copy nothing. The costs: a model must not
write its parameters, which is checked, and a memory fault in the live weights is also in the captured image.

**Blockwise Adam.** Copy, fused kernel and hash run per block while it is in the cache. On a 604 MB stage,
alternating in one process, median ms:

| Elements per block | 2^17 | 2^18 | 2^19 | 2^20 |
|---|---|---|---|---|
| 1 core | 117 | 129 | 152 | 154 |
| 4 cores | 119 | 103 | 91 | 84 |

Threads hand over the GIL around every call, so they get larger blocks. All eight gave the same digests.

**The image pool.** The first write to 1.5 GB of new huge pages took 4 to 6 s when the host had no warm pages.
So three images are kept, and faulted in by a background thread before the first pin needs the third.

**Gradients inside the next image.** With 16 MB of activations, `benchmarks/sized_stage.py` peaked at 5.90 GB,
3.9 times the state, before any network buffer. The next image's weights are unused until the update, so the
gradients now live there: 5.42 GB, with the same bits and no measurable change in time. If the worker still holds
three versions when a backward pass ends, the gradients get their own memory again. That first cost 1.6 to 1.9 s.

## What did not work

Raising glibc's trim and mmap thresholds, so that freed activations stay mapped, cut page faults per step from
6,124 to 684 at width 1024, but raised them from 0 to 11,607 at width 2048. No difference in time stood out from the
noise, so it was removed. It is in the history, before "Order replay work by stage, and drop the malloc settings".

## Building a manifest

It builds and runs one stage at a time: 2.4 to 4.9 s for 96 stages of 3 MB, and 1.6 to 3.3 s per 1.5 GB stage
with a peak of 1.9 GB. Adam's state is part of version 0 as untouched zero pages, so its size needs no update step.
