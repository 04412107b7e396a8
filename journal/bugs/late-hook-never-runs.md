# A late gradient hook was ignored in a rare branch

- **Found by** the independent test of models.
- **Showed as** an error of 1.8 times PyTorch's update in the first layer.
- **Cause:** a stage computes no gradient for a tensor that only earlier stages use, so the hook never ran. And no mode sees a hook on a `grad_fn`.
- **Tried and undone:** calling a hook that did not run on the gradient values of a tensor that derives from its own, observing the hooks of each `grad_fn` that `forward` reads, and halting at a change. That [halted correct jobs and broke replays](test-gradient-halts-correct-jobs.md). It also missed a hook on a linear layer's `grad_fn`, whose arguments have shapes that the later stage does not know.
- **Rejected:** halting at every such hook would stop jobs that only log.
- **Fix, for a `grad_fn` of a tensor that both stages use:** its hooks are observed again, but only in their real calls, and never in a step that a holder has completed: `test_recorded_step_with_a_node_hook_is_not_refused`.
- **Open:** no stage has both the hook and the whole gradient. Whether a clamp applies depends on that gradient, so a halt without false alarms needs a further exchange between stages in the backward pass.
- **Test:** `test_rare_hook_on_an_earlier_activation_trains_or_is_refused` and three cases of `test_late_hook_halts_only_if_it_changes_the_gradient` are expected to fail.
