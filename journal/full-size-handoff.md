# The full-size handoff

## Problem

`full_size_handoff` copies 1.5 GB at 1 Gbps, a wire time of 12.6 s. With catch-up at stage utilization u, the bound
is 12.6 / (1 - u) s. Promotion took 1.5 to 1.9 times that, against a target of 1.25.

All nodes of a run shared 8 cores of a 32-core virtual machine with a load average of 10 to 43. The machine returns
free pages to its host, so the first write to new memory runs at about 300 MB/s, and at 11 GB/s or more otherwise.
I traced each executor call, each loop callback over 30 ms, and the received bytes per second.

## Result

| Commit, seed | Copy, s | Promoted, s | u | Over the bound | Sent / state | Memory / state | Longest stall during the drain, s | Outside it, s |
|---|---|---|---|---|---|---|---|---|
| `9a577f1`, 1 | 15.1 | 35.8 | 0.47 | 1.50 | 1.39 | 3.81 | 0.75 | 0.06 |
| `9a577f1`, 2 | 23.6 | 52.6 | 0.54 | 1.93 | 1.56 | 3.83 | 1.43 | 0.22 |
| `12f4a65`, 1 | 13.4 | 28.4 | 0.51 | 1.11 | 1.30 | 3.61 | 0.51 | 0.19 |
| `6b0dc03`, 2 | 13.3 | 22.0 | 0.48 | 0.91 | 1.23 | 3.61 | 0.25 | 0.45 |
| `6b0dc03`, 3 | 13.1 | 21.0 | 0.44 | 0.94 | 1.23 | 3.61 | 0.20 | 0.12 |
| `6b0dc03`, 4 | 13.1 | 21.5 | 0.44 | 0.96 | 1.23 | 3.61 | 0.21 | 0.30 |
| `6b0dc03`, 5 | 13.3 | 23.7 | 0.48 | 0.98 | 1.26 | 3.61 | 0.25 | 0.12 |

The old runs were the first and the last of the series. A ratio can be below 1 because a learner is promoted one
step behind the head. The new commits also have a faster step and release the leaver between steps.

The stall target of 0.25 s is missed on three seeds. On two of them the slowest step came over a minute after the
handoff. The update is bound by memory bandwidth, and took 0.29 to 0.73 s on the six holders of one step. Seed 1 had
the highest load, and its slowest step was the first after the promotion, with seven workers computing and three
checkpoints just written or in progress. Separate machines were not measured again.

## Prefaulting blocked the copy

For 11 s of a traced copy the learner received mostly 20 to 40 MB/s. Its loop callbacks took multiples of 70 ms,
with 2 ms of CPU. `MADV_POPULATE_WRITE` holds the process's mmap lock for each 16 MB call, and every `mmap`, `munmap`
or `brk` waits for it, usually with the GIL.

| Option | Result |
|---|---|
| `MADV_POPULATE_WRITE`, 16 MB per call | Copy in 20.4 s, module built in 7.6 s |
| The same with 2 MB | Not built: every allocation would still wait 7 ms |
| No prefault | Not built: faults would take 40% of a loop that is already 45% busy |
| Write zeros, after the writer's claimed prefix (chosen) | Copy in 13.2 s, module built in 1.4 s |

An ordinary fault locks only its own mapping: a concurrent `mmap` waited 0.3 ms at most.

**Wrong guess.** The fault rate itself was blamed, and the prefaults had been serialized for that reason. At
300 MB/s the first step's memory is ready when the copy ends.

**A failed first version.** The pool stopped a buffer's prefault when it lent the buffer out. If only the gradients
then used it, two thirds stayed untouched, and an update 38 steps into a run took 4.8 s. The pool now finishes the
prefault. Initial holders also prefault before their promotion, which cut step 1 from 7.5 s to 1.3 s. Their third
image still slows steps 3 to 6 by up to 0.9 s, which raises the warm-up's median and so lowers the stalls above.

## Replay

The copied image was freed after the first replayed step, and a third pooled image was faulted in, during which a
step took 2.2 s. The pool now adopts the memory of a copy or a loaded checkpoint. Step records are also copied
into their buffers without the GIL. Measured only together with the new prefault, replayed steps took 0.7 to 1.1 s,
as a holder's did. More cores for replay were therefore not tried.

## The allocator

One traced run each, on the holders:

| glibc settings | Page faults per step, mean and 95th percentile | System time per step | Memory / state |
|---|---|---|---|
| Defaults | 3,652 and 11,910 | 18 ms | 3.89 |
| Trim and mmap thresholds raised, `M_TOP_PAD` of 64 MB (chosen) | 29 and 6 | 10 ms | 3.61 |

`stage-step.md` tried the two thresholds without a gain. `M_TOP_PAD` also keeps the heaps of threads mapped. I expected
the peak memory to rise, and did not find out why it fell.

## A checkpoint beside a pin

A source has memory for one image beyond a step's two. With a pin and a checkpoint of different versions, the second
update waits for the checkpoint. This disk writes one in under 2 s, so only the simulator shows that: with 7 s per
checkpoint, an update waited in 12 of the 16 cases in `test_image_budget.py`, and now in none. The three rules were
measured together:

- A checkpoint that would be overdue within one interval is written at once, from the pinned image.
- A new pin cancels the write of another version, once.
- An overdue checkpoint first moves the pinned image to disk, which costs one more write of the state.

Aligned direct writes no longer copy to a buffer. As one 1.5 GB call, that delayed other nodes' fsyncs by 0.7 s and
made an etcd request time out, so each call still writes 4 MB.

## A demoted holder that copies again

Two stages of three holders, one of them paused for 205 s. One run each, cumulative:

| Change | Memory / state | From its return to the first chunk request |
|---|---|---|
| Trim the pool before the copy | 4.82 | 7.3 s |
| Reuse only the chunks that equal the offer's, instead of copying the whole old image first | 4.54 | 0.03 s |
| Keep no spare image while a step is applied | 3.58 | Not read |

If a pin or a checkpoint holds the third image when the copy starts, the pool keeps that image. This was not measured.
