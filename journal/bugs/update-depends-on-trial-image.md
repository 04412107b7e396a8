# The first step after an update depended on the trial's image

- **Found by** the independent test of the core.
- **Showed as** a quarantined healthy worker, a `votes_disagree` halt, and a committed sharded step that did not replay, each in the first step after an update of the learning rate.
- **Cause:** the switch continues a `LambdaLR` from the trial's position. If that was two or more updates earlier, it compared the changed parameter groups, which reads each parameter's `grad_fn`. The guard that hides trained tensors from the scheduler raised for that read, so this holder kept the stored schedule, while the others and the replay recomputed it. The scheduler's attributes are part of the first gradient sum.
- **Fix:** `grad_fn` counts as metadata, which the guard does not hide.
- **Second cause:** the trial's executor stored and restored the schedule at the trial's position, and a new one did not. A restored `betas` tuple or list is a copy, so a schedule that was back at its initial values counted as changed in only one of them.
- **Second fix:** every recomputation stores and restores the schedule at the multiples of 1,024 and nowhere else, so a trial only saves work that a new executor does identically. Tuples are compared by value. Comparing tuples alone would have left lists; dropping the trial's work would stall the switch for as long as the whole schedule takes.
- **Not a bug:** in that run, a stage had taken its gradients from the holder that was outvoted. Only that holder's attributes differed. A commit needs each input's digest to equal an output that two holders computed: `test_stream_of_an_outvoted_holder_counts_only_if_it_equals_the_confirmed_one`.
- **Test:** `test_first_step_does_not_depend_on_the_trial_image` in `tests/compute/test_revision_trial.py`.
- **Cost:** the switch repeats up to 1,023 more steps of the scheduler. Only revisions with `compute_version` change.
