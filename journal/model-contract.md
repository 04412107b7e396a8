# A contract for model code

## The problem

`check` compared a split model with the unsplit one on the example batch, for a few steps. Guards covered what it missed: searches of the source for
counters and logs, repeated steps for global caches, scaled inputs for accumulators, enlarged gradients for clips. Each guard had a further case. While they
were added, the list of models that train wrongly with no error grew from 9 rows to 28. Nearly every row had the same form: "in a branch that the
example batch misses".

Split and unsplit training agree if model code is a function of its arguments, parameters, buffers and default generators. The guards sampled the
consequences of that premise. `compute_version = 3` enforces the premise in every step. [The manual](../docs/models.md#the-contract) has the six rules.

## Options

| Option | Result |
|---|---|
| More guards | 9 rows became 28. Of 28 further constructs, most of which start after `check`, 20 trained wrongly with no error |
| Capture a graph with `torch.export` | It failed on 7 of 40 `transformers` configurations and on both built-in forecasters. It also freezes counters and `random` draws without an error |
| Enforce the premise | Chosen. Its first draft left 3 of the 28 further constructs wrong |

That draft was a prototype: a patch on `4c704af5` that deleted 1,799 lines and added 1,048. About 2,570 further lines served only old logs, and became `legacy`.

| Check of the prototype | Result |
|---|---|
| The 28 rows of models that train wrongly | 26 ended in a right result, a refusal or a halt. The other two, and half of a third, needed [the upgrade revision](contract-upgrade.md) |
| 39 `transformers` configurations | All kept their bits and four microbatches |
| Replay | 19 of 19 fixture tests, and 68 of 68 jobs of `4c704af5` |
| 397 existing tests | 88 broke a rule (68 of them rule 1, mostly through shared fixtures), 11 got one microbatch, and 2 needed the upgrade |
| Cost | None at width 2,624. About 2 ms a stage and microbatch for a tiny Llama |

## State

A snapshot of everything that the model reaches is compared after each pass, and around each layer that a later stage only replays. Lists and dicts are
compared by identity in one `map` call. A constant tensor is hashed once a step, and in between only if its version counter has changed. A native object is
compared by its pickled form, so a constant `DataFrame` needs no declaration.

The first draft refused `self.attention = weights`. Three ways to allow it were considered:

| Option | Why not, or why |
|---|---|
| Names from the bytecode that assigns them | `self.scale`, set in `reset_parameters` and read in `forward`, would be refused. It is another guess |
| Names that `check` saw, in the manifest | A write in a rare branch would halt, and the upgrade would need a trial |
| Observe reads and writes, and remember the written names | Chosen |

A read and a write can be in different stages and steps, so the names must be state, and must travel. The image stores a marker for each, every payload
lists them, and shards keep the union. One case needed a further bit for each name: `forward` sets `self.total = 0`, a layer adds to it, and `forward` reads it.
A later stage repeats the assignment without the layer, so its own write must not count. `weight_norm` and `prune` need no special case: they assign the
weight before they read it.

A holder of a sharded step may run no pass, so its update cannot know what the passes read. An optimizer hook's assignment then committed as discarded, and halted every later step. The reads could travel in the gradient's sum,
but depend on a process's caches. An update could restore the built value, which is wrong if the hook stays. So that update may assign no attribute.

A snapshot shows what has changed, but not where. An observed attribute has its exact line. For a container or a global, the message has the line
that mentions most of the path, which can be a read.

## Rows

With a prime number of rows that divides no other size, a dimension that the count divides is the rows, so an operator's shapes tell whether it combines them. A first pass lists the sizes.
The first form took 7 and 11 rows, and needed a finding for both. It refused a linear layer of width 154, and missed `h @ (h.T @ h)` at a width of 7 or 11.

The first draft reported every combination. That refused, with shards, a module that returns its own loss, and a logged mean. Now a result without rows is
only marked, and counts once it reaches a tensor with rows or another stage. It also attributed PyTorch's own reads to the caller, so that
`nn.TransformerEncoder` with a causal mask and `torch.distributions` would have had one microbatch. Only a read directly in the user's code counts now. The
reading methods of `Tensor` and the functions of `random` are replaced, since a function mode or a profiler in every step would slow every operator.

A branch on a shape can reach code that `check` did not run. For a step with a new shape:

| Option | Why not, or why |
|---|---|
| Send passes with 7 and 11 rows through the pipeline | Payloads must be equal among holders, and "new" is a property of a process |
| Build all stages in one worker | Minutes for a large model |
| Shapes alone, with the step's row count | With 4 rows, a width of 8 looks like rows, and a length of 4 halts a correct job |
| Each stage follows the rows from its inputs | Built, and repaired twice. A later stage must know where its inputs have the rows. It first guessed, which missed time-major inputs. Then `check` stored each input's layout, which missed rows flattened between two other dimensions, and every upgraded job, since that has no trial. An operator that the tracking did not know also lost the rows with no error |
| Halt if a layout is unknown | Every upgraded job with microbatches would halt |
| The first stage runs the whole model on the meta device | `transformers` and PyTorch read masks, which would have no values |
| The first stage runs the whole model with placeholders | Chosen. Only the batch shows where the rows are, and this is the audit of `check`, so the tracking and the manifest's layouts were deleted |

Code that runs on the microbatch but not on the prime, as after `if len(x) % 2 == 0`, is a finding too. A placeholder is an untouched mapping of zeros on the CPU. An operator that gets one takes its result's shape from the meta kernel, and computes nothing. Masks and positions stay real.
The 40 small `transformers` configurations keep their outcomes: 37 pass, and the three mean scalers combine rows. A new shape costs the first stage 0.1 to 0.25 s of CPU time with their four layers (RWKV 0.7 s), and
no other stage anything. A process's first audit also builds the model, and took 0.2 to 1 s. With SmolLM2's 30 layers, a new shape took 1.2 to 2.6 s, and with GPT-2's 12 under 1 s.
Reusing the meta kernels' results between layers took SmolLM2's new shapes from 1.6, 1.7 and 1.0 s of CPU time to 0.9, 1.0 and 0.5 s (alternating runs on busy cores, two shapes each).
Its first audit, with `from_pretrained`, takes 3.4 to 4.1 s. Holders do not share their audited shapes, so each new holder pays for them again.
A declared global cache kept a placeholder of a frozen position table, and the real passes trained on its zeros. So the audit now undoes every write to a global variable.
A build that fails with placeholders is repeated with weights, one stage at a time.

The first form gave every `*_like` result real values, because a global cache may keep one. Dropout then drew real masks, and GPT-2 with 1,000 tokens took 26 s and 5 GB. Autograd also kept each layer's attention mask.

The mean scalers of `transformers`' time series models give a series without observed values the batch's scale. They are audited unless their mask is a
constant, so PatchTST without a mask keeps its microbatches.

`compute_loss_weight` is verified by joining a microbatch's output with the rows of the heaviest microbatch: its gradient must shrink by the declared share.
A loss that draws random numbers is not verified, because the two calls draw differently.

## Measured

Of 40 small `transformers` configurations in three stages, 39 give the weights of `4c704af5` bit for bit after three steps, with the same split and microbatch count.
36 of them keep four microbatches. Informer, Autoformer and TimeSeriesTransformer get one. Both versions refuse the last, a Llama whose dynamic RoPE grows on the example batch.

CPU time of one run on a shared core, for the three-stage test models of width 6, whose operators cost almost nothing:

| | `4c704af5` | Contract |
|---|---|---|
| `build_manifest`, `nn.Sequential` | 1.59 s | 0.94 s |
| `build_manifest`, `ModuleModel` | 3.27 s | 1.80 s |
| A step of all stages with four microbatches, `nn.Sequential` | 19 ms | 26 ms |
| The same, `ModuleModel` | 35 ms | 41 ms |

## What no rule can see

State in a file, in the environment or in another library's globals is outside the snapshot, and a declaration can be false. Deciding whether arbitrary code
depends on those is the halting problem. The acceptance test stays as an independent check on the example batch.

Three limits were decided on that ground:

- **A false declaration.** `check` refuses one that changes any of its steps (`test_false_declarations.py`), and every step verifies `compute_loss_weight`.
  What remains is a declared value that first changes a result after step n. For any test of n steps, a model can compare a scratch counter with n + 1, and is then
  indistinguishable from one with a true log. Storing the value instead would put clocks and each process's caches in the digests, which is what the declaration exists to prevent.
  Files and foreign globals are the same case. Without a declaration, the default refuses the write.
- **A branch on more rows than any audit ran.** `len(x) > n` has the same form. An audit of each step's whole batch would halt a running job that merely processes large batches in chunks.
- **`computations_per_shard = 1`.** A shard's digest is computed from the faulty result, so it is that of a correct run of some other model. Checksums of products would cover only linear operators.
  For arbitrary code, only a second computation tells them apart, which is the default of 2. The job file must ask for 1, and `livestage replay` is the second computation afterwards.

## Row counts, row indices and reshapes

`x / len(x)`, `encoding[:len(x)]` and `x.view(length, rows, -1)` combine no rows in any one operator, so the audit passed them. 18 such models kept four microbatches.

| Option | Why not, or why |
|---|---|
| Compare the whole batch's gradients with the microbatches' | It sees only the example's shapes and no upgraded job. Zero-initialized layers hide a dependence, and random draws imitate one |
| Report each tensor with rows that the batch did not produce | Position ids, masks and initial states are such tensors |
| Follow three marks in the audit's pass | Chosen |

- **The count.** The audit already runs two row counts. A scalar argument that differs between them, at one line and operator, marks the result.
  That includes indices, slice starts, shifts, diagonals, and the size of a slice, `topk` or pooling whose result has rows, until a tensor's values may have determined a size.
  Comparing every operator's sizes refused a vector quantizer, since `cdist` changes its algorithm above 25 rows. In `torch.tensor(x.shape)`, only the count's element is marked.
- **The index.** A tensor that derives from neither the batch nor a random draw has real values in the audit. It is marked if its rows differ when it meets data or weights.
  As an index into a tensor with rows, the earlier rule applies.
- **The reshape.** Each storage has the distance in bytes between two rows, so views need no tracking. A view is marked if no dimension steps through the rows at that distance,
  as is an operator whose inputs flatten the rows in different orders. An unknown distance marks nothing.

A mark counts only in an output, so a log may use the count, and so may a loss inside the module. The trial also runs the whole example batch, for a branch that no microbatch takes.

Batch normalization and the buffers of PyTorch's layers were exempt, with a warning in `check` that `init` did not print. They are now findings. Releases up to 0.5.0 documented the
exemption, so a running job whose example batch reaches such a layer continues. No manifest field is needed for that: a newer trial would have given that job one microbatch.

## Unportable operators in every step

| Option | CPU time of a step |
|---|---|
| A dispatch mode in every step | Not tried: it calls Python for every operator, and changes which kernels some composite operators choose |
| A spare dispatch key, with Python kernels for unportable operators and for products, whose dtype decides | +9.3%, +13.6%, +1.5%, +12.7% |
| The same without products | **Chosen.** +1.5%, +0.8%, -0.3%, -1.2% |
| Pin NumPy's CPU features and OpenBLAS's core type | Changes the bits of existing logs, so it needs a new `compute_version` |

The models have three stages: an MLP of width 64 (30 ms a step), transformer layers of width 64 (128 ms) and 256 (925 ms), and a loop over a `GRUCell` (286 ms).
The numbers are medians of 12 to 40 alternating steps on one core. A process registers the kernels once, in 0.08 s.
Products in 16-bit, complex or sparse form therefore stay unchecked outside the example batch. A native kernel could read their dtype at no measurable cost, and was not tried.

A step also halts if it only logs such a result, although 0.5.0 trained that job correctly. A logged value has reached Python, where it can select a branch. A repetition with
substitute results would miss a comparison that only another CPU's last bit reverses, and sharded steps cannot be repeated. The halt loses no step, so it stays.

## What an independent test found

It compared ordinary models with a plain PyTorch loop, on batches of varying sizes.

| Wrong guess | What showed it | Now |
|---|---|---|
| A declared scratch value needs no check | The refusal of a feature hook recommends that declaration. `compute_loss` then got the last microbatch's features, and the update was off by 20%. The earlier guards had chosen one microbatch | The model object may hand nothing to a joined loss, and the loss's graph may not reach a forward pass |
| Only the user's frames combine rows | A time-major `nn.TransformerEncoderLayer` in an `nn.Sequential` has no such frame | The outermost PyTorch layer is responsible |
| An input with a gradient and the row count first has rows | A position embedding halted a step whose length equalled that count. After a frozen stage, no input has a gradient | No stage follows its inputs: see "Rows" |
| Comparing references is cheap | With a stored tokenizer, a tiny GPT's step took 1,041 ms of CPU time instead of 79, in one run | Over 1,024 items are not compared for each layer: 314 ms |

## The rules in detail

| Model code may | What happens |
|---|---|
| Draw from PyTorch's, NumPy's or Python's generators | Default, global and unseeded ones are seeded from the job's seed, the step, the stage and the microbatch |
| Use `torch.compile` or TorchScript | The code runs operator by operator |
| Allocate with `empty`, `empty_like`, `new_empty` or `new` | The elements are 0. While the model is built, that holds for NumPy's arrays and for tensors up to 1 MiB |
| Register gradient hooks on parameters in the build | Each runs once a step, on the whole gradient |
| Return tensors that share memory | They share it in the next stage |
| Edit, replace or add tensors of the batch | They travel with the activations to `compute_loss` |
| Set a global flag, such as the default dtype, before the first step | It applies to every step; from `build_stage`, only to that stage |
| Set the thread count, oneDNN, NNPACK or denormal flushing | The call is ignored |

### Rule 1: state

The state is the parameters, their `requires_grad`, the persistent buffers, the optimizer and the scheduler. Everything else that the model, its
modules and the globals of its package reach must keep its built value. An object whose changes cannot be observed, such as an iterator or a
`ContextVar`, is refused. There are three exceptions:

- **An attribute that a pass assigns before it reads it** needs no declaration, such as `self.attention = weights`, or `self.encoder.eval()` in
  `forward`. It must belong to a module or to the model. The value lasts for one microbatch in one stage, and any other read breaks the rule.
  With one microbatch it also reaches `compute_loss` from the last stage. With shards, an optimizer or a scheduler may assign none.
- **`scratch_attributes`** names attributes, non-persistent buffers, closure variables, global variables and memoized functions. They are neither
  compared nor stored. Each step starts from an attribute's built value, while a global variable keeps its value in each process.
  A value that `compute_loss` uses is no cache, such as a feature that a hook collects: from the last stage it costs the microbatches, and from another it is refused.
- **Modules of `transformers`** may write their own attributes, as dynamic RoPE does. Those are stored.

### Rule 2: boundary

A later stage gets only what a layer returns. In a `ModuleModel`, it also gets the layer's writes to tensors and NumPy arrays among its
arguments, and an exception of a module-level class with numbers and strings. A layer may change no other argument or closure, and no tensor from `torch.from_numpy`.

Each stage has its own copy of the model object. So no stage may read an attribute or a buffer that another one writes, or use another stage's parameter.
Among layers from `build_stage`, all instances of one of your classes count as one object for that.
Outside a `ModuleModel`, a module that `build_stage` stores on the model is only one stage's part. With several stages, `compute_loss` may
therefore use none of its parameters, unless the last layer returns them, and its layers may assign no attribute.

### Rule 4: update

A class of `torch.optim` without hooks treats each parameter alone, and runs unobserved. Any other optimizer, a hook, and a scheduler
that can reach the optimizer run for the whole model in every stage. The other stages' parameters, gradients and optimizer tensors are meta
tensors, and their step counts are the real ones. So counts, positions and random draws are those of one unsplit model, and code may combine the tensors of a layer.
That takes time for each parameter of the other stages; [the journal](contract-upgrade.md) has a measurement.

| The update | Result |
|---|---|
| Writes a value that depends on another stage into a real tensor, as a global clip or global pruning does | Halts. Use `max_gradient_norm`, or prune each layer by itself |
| Reads a parameter's values into Python, as `.item()`, `if norm > 0` or a Boolean index do | Halts, since some stage has that parameter on the meta device |
| Has a `zero_grad` that leaves a gradient | Halts. No gradient is part of the state. For a wrapper without that method, the optimizers that its step has run must clear them all |
| Runs with a `learning-rate` scale | Needs a `torch.optim` class without hooks, because a weight constraint would be scaled too. Change other rates with `update` |

With `is_update_stage_local = True`, each stage has an optimizer of its own, as LAMB with `.item()` needs. `module.parameters()` and the like then list only that
stage, and neither this rule's first two rows nor rule 5 apply. The declaration is trusted: a global norm would be each stage's own.

An optimizer's attributes, closures and added groups are part of the state. Key its `state` by parameter, string or index, and keep in it only
numbers, strings, tensors, and plain lists, tuples and dicts. Another stage's parameter counts as having a gradient if it requires one.

`nn.Linear` layers and an unmodified `Adam` or `AdamW` on float32 take the fastest path, unless a scheduler of your own can reach
the optimizer or the weights, or other code reads its state. On that path, build every parameter that will be trained with `requires_grad=True`.

### Rule 5: schedule

Every stage, also a frozen one, has the same parameter groups and the same scheduler. Each step compares a digest of the groups' values, the scheduler's
state and the optimizer's counters between adjacent stages, and halts if they differ. In the first step of a revision, all stages
adopt one schedule instead, so `livestage update` ends that halt.

### Rule 6: rows

Combined rows are found from shapes alone: the whole model runs without its weights, on a prime number of rows that divides no other size. A statistic that
reaches no row and no stage's output, such as a logged mean, does not count. `check` runs that audit, and so does a holder of the first stage for each new shape of a microbatch.
That delays the step, by up to a second with 30 layers and by several in a new holder, so pad varying lengths to a few values.
Every step repeats the other tests. A step halts if the audit finds combined rows, misses code that the microbatch runs, or fails. `livestage update` with `microbatch_count = 1` then continues the job.

Also define `compute_loss_weight` if a whole batch's output is too large to keep. `compute_loss` then gets one
microbatch at a time, and the step's loss is the mean with these weights. For a loss that ignores padding,
return `(batch["labels"] != -100).sum()`. To verify the weights, each microbatch calls `compute_loss` twice more, with its output suppressed.

### Clocks and other values of the host

Model code may log `time`, `datetime`, process ids, the host name, `os.urandom`, `secrets` and `uuid`. A step whose
result depends on one is refused, with the call and its line.

| The value | Cost |
|---|---|
| Is a timestamp of `logging`, `loguru` or `structlog`, or goes through local or global variables to `print`, a logger or a file | None |
| Goes anywhere else, such as to an attribute or to another function | The stage repeats the step with substitute values, and compares the bits. `check` says so |

A repetition prints and logs nothing, but writes the model's own files again. Replay gets only substitutes, as does
the model while it is imported and built. `time.time() - start_time` is still the true duration.
