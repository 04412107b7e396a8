# One acceptance test

`check`, `init`, `cluster up` and `update` compared at most one forward pass with the unsplit module. Each wrong gradient or update that
an independent test found would have needed a guard of its own. All four now train the stages and the unsplit model for three steps.

| Problem | Choice | Rejected by reasoning, not measured |
|---|---|---|
| Adam turns the rounding error of a zero gradient into a full update | The unsplit model continues with the stages' gradients and weights, after comparing them | A loose tolerance, which hides real errors |
| Each stage has its own seed | One PyTorch stream for both runs; other generators restart around each module | Constant draws, which hide noise that `checkpoint` recomputes wrongly |
| The unsplit model may not fit in memory | Above 1 GiB of state, it is [paged](#large-models) | Smaller stand-in parameters, which break code that depends on shapes |

A reference that failed gave only a warning at first. That hid three faults of the reference itself, so such a model is now refused.

## Large models

The test first omitted models above 1 GiB of state. File-backed tensors would need about three times the state on disk: both sides' weights, gradients
and optimizer state. Instead, both sides get weights and gradients that repeat their first 32 KB, which elementwise optimizers preserve.
A dispatch mode evicts unused tensors without loss, and stores only blocks that differ from their predecessor. So a wrong guess about repetition costs disk space, and never a result.
Only the initial weights and each step's real gradients, which are compared in full, reach the disk.

| Two stages of 0.75 GB, profiled | Time of the test |
|---|---|
| First version | 81 s, of which 28 s were page faults |
| Huge pages, `memcmp`, and no paging of the parent image | 39 s |

One run each of `check` on a Llama of 3 billion parameters in 24 stages of 1.5 GB, on one core of a shared host:

| | Time | Peak memory | Temporary file |
|---|---|---|---|
| Release 5548648, without the test | 873 s | 4.38 GB | None |
| With the test, which took 1,106 s | 2,341 s | 4.71 GB | 12.5 GB |

The other 360 s were not attributed. The profile after the test ran beside other load.

## Its scope

Each parameter's optimizer settings, and a `ModuleModel`'s initial values, are compared too. This is an independent check of the contract, and of what it trusts.

The test uses four rows of the example batch, in one microbatch and in float32. A model that fails unsplit is refused. If `create_optimizer` works
only for a stage, losses and gradients are compared.

Above 1 GiB of state in all, the test uses two rows, keeps one stage in memory, and makes each large weight repeat its first 32 KB.
`TMPDIR` then needs disk space for one copy of the weights, and for the activations. It takes about 45 s of one core for each stage of 1.5 GB.
The built-in forecaster has no code to compare, and omits the test at that size.
