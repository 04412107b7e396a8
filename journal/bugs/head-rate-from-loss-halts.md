# A loss that set only the head's rate halted the job

- **Found by** the independent test of the fixes for models.
- **Showed as** "compute_loss changes 'lr' of the groups" in a job that had equalled PyTorch.
- **Cause:** the [guard](loss-sets-rate-of-last-stage.md) accepted only a string as a group's selector, and the model used a Boolean.
- **Fix:** a Boolean whose key is not in `optimizer.defaults` is a selector too.
- **Open:** a numeric selector still halts. Accepting numbers would disable the guard for every model with a key such as `lr_scale`.
- **Test:** `test_loss_sets_the_rate_of_selected_groups`.
- **Cost:** as with names, a loss that ignores the Boolean and changes every group is not detected.
- **A regression of this fix,** found by `test_random_settings`: it read `param_groups`, which a wrapper can lack. It now gets the stage's own list of groups.
