# Shards in the worker

## Problem

All holders of a stage computed the whole batch, so 240 servers trained no faster than 48. The worker had to compute any
subset of a step's shards, with assignments that change in mid-step, and without a second protocol beside the one for K = 1.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Several shards on one holder | One at a time, source shards in ascending order, then checked ones. A lower shard interrupts a higher one, which later starts again | Interleaving needs a copy of buffers, attributes and gradients for each shard, and autograd has saved references to the buffers. Without a common order, two stages wait for each other's second shard |
| The loss and norm | A stream of their own. With K = 1 that same stream also has the microbatches, so released digests hold | At the end of every shard's stream: a holder without a shard gets no total until the commit, and is late for its first step. A wrong sum would also make an innocent shard's output differ |
| The commit record | `StageResult` unchanged: the sums are the update's "forward input", so the step record keeps its format | A new field changes the positional encoding, and with it the hash chain |
| Further work after the vote | Keep the applied image and its vote, load the parent, compute, and load the applied image again | Applying again needs a fourth image, and withdraws a vote that the leader may be counting |
| Who sends gradients | The receiver requests named parts | Pushing needs both sides to have the same view |
| Queued executor calls | Three, with sums first | With all available passes queued, a sum that a whole replica awaits would follow a checker's second shard |
| Who computes in a rerun | Every member computes all shards | An assignment changes whenever a member finishes its rewind, which makes others rewind again. The lone survivor computes all shards anyway |

## What failed

- Replaying a record appended the total a second time, so a restarted holder stored an invalid record. The simulator's floor
  checker found it in 52 of the first 120 seeds.
- The exchange first replaced a source after two ticks without an answer, and asked all sources to send again. But an answer is
  queued behind the parts. On shaped 50 Mbps links a holder sent up to 8.6 MB where 4.05 are needed, and a step took 2.3 s.
  With a timeout that follows the measured delay of answers, and a repeat only from a source that announces a missing part, it
  sends 4.1 to 4.5 MB, and a step takes 1.46 s (one run each, on a loaded host).
- Seed 1000023: a lagging survivor's executor hung for 20 s, and its learners waited for a pin of the head before they began a
  13 s copy. After 3 s without an offer, a learner now accepts any version from the retention floor on.

## Designs that were estimated, and not built

The inputs are the executor times of 48 machines in one traced run (six stages, K = 4, int8, 2 bits, 32-token microbatches),
drawn at random for 24 stages. A machine's time correlated by 0.66 to 0.88 between steps, and the slowest took twice as long as
the fastest. The model gave 1.12 s + 0.26 ms a token.

| Design | Estimate |
|---|---|
| Unequal shards (5:4:4:3), the largest on each stage's fastest holders | 2% shorter steps. I had guessed 35% more tokens, but the slow pipeline's 46 hops take nearly all that it saves |
| All slow holders in one replica | 4% longer steps, since a commit needs both replicas |
| The two slowest of ten holders as third sources (built) | 4% shorter steps |
| K = 8, with each shard's second computation in the pipeline bubble, in a second executor at idle priority | At most 35% more tokens, at which the slowest machines are never idle. It costs a process, and a crash leaves a shard no source |
| Backward passes between forward passes in the last stages | About 90 ms, unless those stages get the fastest machines. It changes the order of buffer writes |
