# Predicted weights in the state image

## Problem

A synchronous step leaves the executors of the 24-stage reference job idle for half of its time. Two steps can share the pipeline only if the
passes of step n + 1 do not read the result of step n. That must not cost more than 1% of validation loss, and no fault may change a bit.

## What the passes read

A trial with a text model of 150,000 parameters chose the rule, as the mean of two seeds at the best learning rate tried:

| Passes use | Loss |
|---|---|
| The current weights | 1.559 |
| The previous weights | 1.649 |
| The previous weights plus their last update | 1.585 |
| **The previous weights after a second optimizer step with the same gradient** | **1.574** |

[Learning tests](learning-tests.md#results) has the repetition with 22 million parameters and the product's executor. The learning rate there is the best one
without the delay, and was not tuned again. Turned on by an update at step 150 of 400, the delay gave no spike on text: the training loss was
at most 1.2 and 1.6% above that of the same batch without it, and the validation loss rose by 0.07 and 0.14% (two seeds). Longer runs and wider
models were not measured.

## What the image stores

Image n must determine image n + 1, or votes, records, pins and learners would all need a second image.

| Option | Image under int8 with 2-bit gradients | |
|---|---|---|
| One section, and step n's encoded gradient, from which a load derives the second | +10.7%, computed | A gradient with a zero mask is 32 bits wide, so the layout would vary by step. It also needs the step's rates and divisor, and a second code path that must give the same bits. At 32 bits it saves nothing |
| **Two sections** | **+16.7%**: 991.6 to 1,157.0 MB | A fixed layout. A load only packs, in 8 to 11 ms |
| Two sections in the kernels' packed form | +33%, computed | It would also freeze that form as a stored format |

At 1 Gbps, the 165 MB add 1.3 s to a copy, of which the first option would have saved 0.5 s. The executor's peak memory with three images rose
from 3.59 to 4.27 GB. Version 0 has no sections, so its digest is that of the same job without the delay, and `check` needs no second trial.

The schedule's digest travels in a shard's first activation, and the sums carry the attributes that a pass has discarded. An early step would
take both from version n - 1 and a serial one from version n, which gives other payloads. So the image also stores its parent's (`PassContext`).

## How an executor runs two steps

The first design had two complete executors, step n in slot `n % 2`, and a call that gives a slot its parent between the pieces and the sums.
It was dropped before it ran: a lone survivor needs several shards of one step open at once, each slot needs its own restart state, and two
slots can take the same spare image.

Now one executor has the version, adds pieces and applies updates, and each open shard borrows a `ShardExecutor`: another build of the module,
with no version. So the scheduler that the sums carry is never adopted, and one caller acquires images. Swapping one module's gradients and
saved operands between shards would need no further build, but would have to know every piece of per-step state in the guards and layers.

The shards of a step share one `PassWeights`. There are two, and the update of step n writes the packed prediction over that of step n, which
becomes that of step n + 2. So nothing is packed twice. They refer to no image, since an open step would otherwise keep a fourth one alive.

| Build of a shard's module, 83 million parameters, three runs each | |
|---|---|
| As for the stage | 0.68, 0.68, 0.68 s |
| **The forecaster, without writes to its parameters** | 0.05, 0.08, 0.08 s |

Another model may derive a constant from its initial weights, so it gets the whole build.

## The fixed cost of a step

One pass decodes the sums, runs Adam twice, quantizes, packs, and writes and hashes the image. For each parameter it reads 13.3 bytes and writes 16,
against 12.3 and 14 without the delay: 2.42 GB for 83 million. That takes 59 ms at the 41 GB/s of the fleet's median server.

All times below are from four Zen 5 cores of a host whose 32 cores had a load of 50 to 100, so they are the least and the median of
alternating steps in one process. `python -m benchmarks.sharded_step --bits 2 --update-delay 1` times the same calls.

| Native update, ms | Without the delay | With it |
|---|---|---|
| One thread, one call | 155, 167 | 217, 222 |
| One thread, one call for each of 20 slices | 152, 165 | 227, 230 |
| Four threads, one call | Not run at the same load | 53, 86 |
| Four threads, one call for each slice | Not run at the same load | 76, 118 |

I had taken the fleet's 130 ms in `load_sum` for the cost of decoding. Decoding is 28 ms of one core. That call runs the early update, and the
loss is in its parallel part: a slice gives four tasks, so each call waits for its slowest thread, and each task hashes five partial chunks again.

| Change | Result |
|---|---|
| **An early update covers a quarter of the slices, and fewer towards the end: 6 calls for 20 slices** | `load_sum` 88, 131 ms to **70, 106 ms**, in 20 steps each. `apply` stays at 4, 6 ms. Another call can now wait 20 ms instead of 6 |
| Skip the early update while another call waits in the channel | Removed. With two open steps, the worker queues one call at a time, so none ever waits |
| Tasks of 262,144 or 65,536 elements instead of 1,048,576 | 13 and 20% faster in one run, and up to 27% slower in the next three. Not adopted |
| Fused multiply-adds in the codec's Hadamard transform | No gain: decoding 28.1 to 27.6 ms of one core. It is bound by latency |
| The same with four blocks in lockstep | Decoding 22.6 ms, encoding 62.6 to 59.8. About 3 ms of a step on four cores, so not adopted |
| For models other than the forecaster, whose code may read the float32 values of an int8 weight: dequantize with three PyTorch operators on four Python threads | 45 to 49 ms on one thread, and 36 to 71 on four. Not adopted |
| **The same in one native pass** | Medians of 15: 45 to **23 ms** on one thread, 69 to **15 ms** on four, and 44 to 39 ms while two other processes used those cores |

Two more losses showed only on 40 separate machines:

- **`apply` took 80 ms instead of 9, in 13 steps in a row,** although the early update had run. It looked like clipping, but several clipped
  steps turn the early update off. With two open steps, a holder can release version n - 2 between the early update and `apply`. The pool then
  handed out that memory, so the update was repeated. It now returns the unpublished buffer again. A test reproduces the repetition.
- **Steps 1 and 2 took 17 and 20 s.** Version 0 has no sections, so its memory was too small to reuse, and step 2 waited for new pages too.
  `initialize` now reserves images of the full size. Neither fix has been timed on those machines.

What remains: at its least time, the single call moves 46 GB/s, so only fewer bytes would help, and 24 of the 29 are the float32 weights and moments.
The early update is 6 to 20 ms above that, and Python adds 11 ms.

## Special steps and costs

| Event | The passes then read |
|---|---|
| A new job, a successor or an update | The first weights, in the first two steps |
| A step without an update: skipped, not finite or a spike | Its unchanged weights, two steps later. Its state digest is new |
| A rollback, a restart, a copy or a replay | The predictions that the state has |

With int8 products, the predictions of int8 layers are stored rounded. Model code that reads such a weight in another way, such as an
embedding that is tied to it, gets the rounded values. The weights of other int8 products, such as GPT-2's `Conv1D`, are stored in float32.

| Cost, for a stage of 83 million parameters | Without | With int8 | With float32 |
|---|---|---|---|
| State, and so each copy, checkpoint and full-state export | 0.99 GB | 1.16 GB | 1.65 GB |
| Executor's memory, without activations | 3.6 GB | 4.3 GB | Not measured |

Each open shard has its own activations and its own build of the stage. A worker builds two with the stage. For a model other than the
forecaster, a third open shard waits for `build_stage`, once. An update that turns the delay on does not raise the manifest's `state_bytes`.
