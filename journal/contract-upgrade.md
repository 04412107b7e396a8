# The update and schedule rules, and the upgrade to them

[The contract](model-contract.md) is `compute_version` 3. This entry has its rules 4 and 5, the revision that brings an older job to it,
and the package that keeps older logs replayable.

## The problem

Each stage had an optimizer of its own, and `check` compared three steps with the unsplit model. The README listed 18 ways in which an optimizer, a schedule,
a frozen stage or an older release's state trained wrongly with no error. Most had one of two causes: the optimizer saw only a part of the model, or a frozen stage
had another schedule than the others, or none.

## Rule 4: what an optimizer sees

| Option | Result |
|---|---|
| Label every value with its parameter, and halt if two labels meet ([the contract's prototype](model-contract.md#options)) | It refused the correct combination of one layer's weight and bias. It needed a table of addresses, and missed an optimizer that uses its number of parameters |
| Keep the other stages' parameters in the groups as meta tensors, without gradients | Rejected on paper: `p.add_(p.grad)` without a test for `None` fails, and a count of gradients is still the stage's |
| The same, with meta gradients | **Chosen.** The meta device is the label. A step halts only if a meta value reaches Python or a real tensor. Counts and positions are the unsplit model's |

The chosen form had four faults at first, each found by an existing test or by reading one:

- A hook that takes its step count from `state[first_parameter]["step"]` saw a new state in every other stage. In one stage it then never fired, with no error. So the payloads
  carry each stage's counters, and describe its other tensors. Storing them in the image would have needed a conversion for every older image and every new split.
- A scheduler that draws its rates got other numbers in each stage. The update now has one seed in all stages. A meta tensor consumes no draws, which would have given equal noise to
  layers of equal shape, so each random operator gets a seed of its own.
- A tied parameter had one placeholder for each name, and another position, so the stages had different groups.
- `Adafactor.__module__` is `torch.optim`, without a submodule, so it did not count as a stock optimizer.

A `_foreach_` operator with real and meta tensors would get the meta kernel, so it runs index by index.

The cost is that of the meta operators. For Adam with a hook, 24 stages of 12 small parameters each, and a busy machine, a stage's update took 2 to 5 ms with version 2, and 400 to 540 ms with PyTorch's meta kernels,
which are Python code. Skipping them for pointwise operators left 94 to 190 ms, or about 0.35 ms for each parameter of another stage. A stock optimizer has none of that cost.

Optimizers that read each parameter's norm into Python, such as some forms of LAMB, are correct when split, but no stage can read another's norm. With `is_update_stage_local`, they get one optimizer for each
stage, as before. That is also the only way to continue tensors that an older job kept by position.

## Rule 5: one schedule

A step compares a digest of the schedule between adjacent stages. An older job can already violate that: its frozen stage has no scheduler, and every stage has only its own groups.
A stage converts its image alone, so something has to carry one stage's schedule to the others.

| Option | Why not |
|---|---|
| Halt | A frozen backbone with `ReduceLROnPlateau` is an ordinary job, and it trained correctly |
| Put the schedule in the revision | A revision has 8,192 characters and is in every step's plan. A rollback behind the upgrade needs another step's schedule |
| Recompute it in each stage | A plateau's reductions depend on losses that the stage never stored |
| **Exchange it in the first step's payloads** | Chosen. It is covered by the step's digests, so it replays. It also works after a rollback and in a successor, and lets any update end a halt of this rule |

With shards, a holder may run no pass, so the result travels in the gradient's sum too. The last stage that trains wins, because gradual unfreezing starts at the head.

## The upgrade

The leader lists no new step until the job has the revision. Storing it without a trial would be simpler, but a worker loads its checkpoint with the current revision's code: a state that
does not convert would then make every holder fail, and `update` needs a live one. So the workers first try it, and a failure is the halt `upgrade_refused` with the old revision in place.
A stored attribute is refused, and never dropped, since a counter that a rare branch reads would silently restart.

An image without any `compute_version` is first continued by the rules of version 2, which estimate its built values. That costs one more build of the stage, and keeps those estimates out of `compute`.

**What cannot be repaired.** Such an image has neither the seed nor a built value. `test_export_without_compute_version_does_not_show_its_seed` builds two jobs with different random
constants and equal state digests. So no successor can tell which constants to draw, and for the same reason whether a stored buffer was trained or configured.
Any rule gives both exports the same answer, so a refusal would also stop the successor that keeps its predecessor's seed and trained buffers, which is correct.
The successor does what `load_state_dict` does in plain PyTorch: persistent buffers continue, and plain attributes come from the new build.

## The frozen package

| Option | Result |
|---|---|
| Version flags in one engine | The state before: about 60 branches on `has_compute_fixes` and the loss mode, and every change to a guard could change an old log's bits |
| A copy of all of `compute` | About 11,000 lines, most of them identical |
| **Copy what the contract changed, without its checks** | Chosen: about 2,700 lines. The executor, the passes and the forward run are copies, so the current ones can change freely. The state classes are subclasses, and the build and the kernels are shared |

It refuses nothing, since it runs only committed steps. One check stays: the test for an injected gradient called the model's `backward` again, which can have changed attributes.

To test the copy, release 4c704af5 ran 15 files of its own test suite, and recorded the parent states, the batch and the digests of 1,435 steps. `legacy` gave the recorded digests for 1,375. For 28 more, a loaded state
differs from the running one in that release too, and `legacy` gave the same result as its executor. The other 32 could not be rebuilt, because their tests patch the model or it reads a clock at import.

The first sharded log failed to replay: `omit_defaults` does not apply to an `array_like` struct, so a new empty field changed every gradient sum.

## What the upgrade does with each kind of job

| The job has | The upgrade |
|---|---|
| A frozen stage without a schedule, or with another one | Copies [one schedule](../docs/updates.md#what-continues) to all stages |
| No `PYTHONHASHSEED` in its manifest | Records the number of most of its holders |
| A buffer whose option an update of release 5548648 changed | Gives it the option's values, unless steps have changed it |
| A counter or a cache in an attribute | Halts with `upgrade_refused`. Register a buffer of that name, which gets the stored value, or list the name in `scratch_attributes`. A successor with a new buffer in a layer must keep the split |
| Optimizer tensors in a list, or by index | Halts with `upgrade_refused`, since the positions were each stage's own. Set `is_update_stage_local = True`. `check` reads no stored state, so it accepts this model |
| A `learning-rate` scale and a [custom update](../docs/models.md#rule-4-update) | Halts with `model_error` until `learning-rate --scale 1`. `check` does not know the scale |
| Code that breaks another rule, or that needs one microbatch | Halts with `model_error` in its next step |

Release 0.1 stored no attribute of a model or an optimizer. So those start from their built values, as they did at each restart in that release, and a counter halts with `model_error`.

The releases before 4c704af5 stored neither the seed, nor a `ModuleModel`'s split, nor any built value. So two jobs that differ in
those can write the same export, and no successor can tell a trained buffer from an option's, or a decayed rate from a configured one.
In a successor of such an export:

- Buffers continue. The rate and the optimizer's other arguments are the new job's, and `ReduceLROnPlateau` keeps its reductions.
- An attribute that the build draws at random is drawn from the new job's seed and split, so keep both.
- Without a count of updates, as with plain SGD and a scheduler that has its own `step` method, the step number serves.

The same holds for an `update` of the code before the upgraded job's first step. After that step, the state and its exports record the built values.
