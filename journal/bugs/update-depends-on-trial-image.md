# The first step after an update depended on the trial's image

- **Found by** the independent test of the core.
- **Showed as** a quarantined healthy worker, a `votes_disagree` halt, and a committed sharded step that did not replay, each in the first step after an update of the learning rate.
- **Cause:** the switch continues a `LambdaLR` from the trial's position. If that was two or more updates earlier, it compared the changed parameter groups, which reads each parameter's `grad_fn`. The guard that hides trained tensors from the scheduler raised for that read, so this holder kept the stored schedule, while the others and the replay recomputed it. The scheduler's attributes are part of the first gradient sum.
- **Fix:** `grad_fn` counts as metadata, which the guard does not hide.
- **Test:** `test_shard_state_does_not_depend_on_the_trial_image` in `tests/compute/test_revision_trial.py`.
- **Cost:** none. Only revisions with `compute_version` change.
- **Open:** if the rate at the switch equals the newly built rate, the executor that ran the trial still captures its parameter group as changed, and a new one does not. The probable cause is that the restored `betas` tuple is compared by identity.
