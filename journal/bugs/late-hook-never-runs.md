# A late gradient hook was ignored in a rare branch

- **Found by** the independent test of models.
- **Showed as** an error of 1.8 times PyTorch's update in the first layer.
- **Cause:** a stage computes no gradient for a tensor that only earlier stages use, so the hook never ran. And no mode sees a hook on a `grad_fn`.
- **Fix:** at the end of a backward pass in which such a hook did not run, it is called on the gradient values of a tensor that derives from its own. If it changes them, the job halts. The hooks of each `grad_fn` that `forward` has read are observed alike. Halting at every such hook would stop jobs that only log, and large test values would stop a clamp that never applies.
- **Test:** `test_late_hook_halts_only_if_it_changes_the_gradient`.
- **Cost:** a hook that records its argument gets the test values. Its printed output is suppressed. A clamp that only the whole gradient reaches stays open: no stage has both the hook and that gradient.
