# Tied parameters, and a snapshot in another split

## Problem

distilgpt2, SmolLM2 and T5 use one matrix as the input embedding and as the output layer. The planner kept all uses of a
parameter in one stage, so these models allowed one stage. Untying them trains another model.

## Options

W is the parameter's size, and H the number of boundaries between its first and its last use. Only the third was built. The
other rows come from reading the protocol, not from measurements.

| Design | Sent in a step, by one replica | Changes |
|---|---|---|
| Each stage has a copy, and they exchange pieces and sums directly | 2 W, or less with `gradient_bits` | Views, permissions, source switching and quorums between stages that are not adjacent. Step records. The rule that any one holder reaches the head from its neighbors |
| Each stage has a copy. The partial gradient travels with the partial reduction, and its sum with the total | 2 W H | Votes, step records, reruns and replay, as below |
| One stage has the parameter. Its values travel with the first activation, and its gradient with the last gradient | 2 W H, or less with `boundary_bits` | Only `compute/` |

The second looked free, since the partial reduction is already digested, voted, recorded and replayed. The total is not: it is
compared by value and stored in the commit record. A sum beside it would make a stage's forward output depend on its
backward input, and `has_wrong_stream` would then blame a correct holder. A committed sharded step has no main stream at all, and replay takes
the total from the log. The copies would also have to start equal although each stage has its own seed, and to get equal
hyperparameters from two calls of `create_optimizer`.

The third sends the same bytes. With one copy there is nothing to keep equal: one optimizer state, one term in the norm, and a
gradient hook runs once, on the sum. The payloads are ordinary stream payloads, so every promise holds for the same reasons as
before, with any number of shards. A job without such a parameter sends the bytes that it sent before.

## Cost

Every boundary in between carries W in each direction, and a stage forwards it only when it has all of it. So a step's critical path grows by
2 H W / bandwidth: for distilgpt2 (154 MB) in 3 stages on 1 Gbps, 4.9 s, or 1.3 s with 8 bits. With one shard, a step record grows by up to 2 W. The first
design would be H times faster. It is the one to build if a job with many stages has a large tied embedding.

distilgpt2 from its published weights, 3 stages of 2 holders on one loaded host, 256 tokens a step, 10 steps, one run each.
One holder was killed in step 8, which the times omit. Both logs replayed to the export's bytes.

| `boundary_bits` | Forward across a boundary | Step | Mean loss |
|---|---|---|---|
| 32 | 155 MB | 5.4 to 6.6 s | 5.270 |
| 8 | 41 MB | 2.3 to 2.9 s | 5.278 |

After three clipped AdamW steps, the weights of distilgpt2 (3 stages), t5-small (4 stages, 2 shards) and SmolLM2-135M (3 stages)
equaled plain PyTorch's within the tests' tolerance, 1e-4 relative and 1e-5 absolute.

## What failed

The first version removed a received parameter from its layer's `_parameters`, so that the optimizer would not find it. A
layer that called `self.linear.requires_grad_()` then silently changed nothing. The parameter is now hidden only while the
state and the optimizer are built, and such a change is refused.

## A snapshot in another split

Tensors have the unsplit model's names, so a new stage takes its own from whichever old stage has them. The rest needed rules:

- A snapshot does not list the parameters of a group, and the groups' number and order can depend on the split. The new job
  sets the hyperparameters anyway, so each group takes its running values from the stored group with the most equal settings.
- Attributes move by their path. Those of the model object go to every stage, because only a step shows which stage uses them.
- A wrapped optimizer's `state` is a dict by parameter, and is divided by its keys. A list by position cannot be divided, and is refused.

Without clipping, random draws and tied parameters, a job that is resplit three times has the bits of one that never is.

## Ties through memory

A review compared other ways of tying with plain PyTorch. Three gave another loss without an error: `b.weight.data = a.weight.data`,
`nn.Parameter(a.weight)` and `nn.Parameter(a.weight.t())`. Each makes two parameters with one storage. That was refused within a
stage, but two stages trained separate copies. PyTorch applies two optimizer updates to that storage, so an owner cannot reproduce
it with one summed gradient. `check` and `init` now refuse it.

| Where to detect it | Result |
|---|---|
| In `split_sequential` | Workers run it, so existing jobs would stop. It also misses a model that slices its own layers |
| After the build, by keeping every parameter alive | Needs the whole model's memory |
| During the build, at each registration and each assignment to `data` | Chosen. It keeps only a storage number and a byte range. A `ModuleModel` is checked on its meta tensors |
