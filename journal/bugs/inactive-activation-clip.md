# A clip of an activation's gradient norm applied to each microbatch

- **Found by** the independent test of models.
- **Showed as** weights with an error of 53% of the update, after one batch with large targets. No error was reported.
- **Cause:** the comparison of microbatches with the whole batch used the example batch, whose gradient was below the limit.
  No running step can detect it, since the whole norm can exceed the limit while no microbatch's does.
- **Fix:** if a hook or an autograd function receives a gradient, the trial repeats that comparison with 2^12 and 2^24 times the loss.
  A difference selects one microbatch. The gradients are the model's own, and no committed step is tested, unlike in an
  [earlier attempt](test-gradient-halts-correct-jobs.md). A clamp of elements, a limit for each row and an assertion keep their microbatches.
- **Second fix:** the comparison also runs if the model's source names a method that registers a hook on a `grad_fn`, which no mode sees. It bypasses batch normalization, whose own dependence on the microbatches hid the clip: `test_inactive_clip_on_a_grad_fn_trains_as_unsplit`, `test_inactive_clip_beside_batch_normalization_gets_one_microbatch`.
- **Open:** a hook in a branch that the example batch misses. Halting at each such hook would stop jobs whose limit is never reached. A model that differs without
  the scale for another reason keeps its microbatches: otherwise a hook that only logs would remove them.
- **Tried and not kept:** calling a recorded hook on the joined gradients of the microbatches, and halting if that differs from its joined results. A prototype found the rare norm clip and passed a limit for each row. It also halted a correct limit for each row of a time-major tensor, since a hook does not say which dimension has the rows. An exact test must repeat the step with one microbatch, which needs the whole batch's activations in memory.
- **Test:** `test_clip_that_only_a_later_batch_activates_trains_as_unsplit`.
- **Cost:** two more comparisons in the trial of such a model. A norm limit that is never reached also costs the microbatches, and is refused with shards.
- **Expected to fail:** `test_clip_in_a_rare_branch_trains_as_unsplit`.
