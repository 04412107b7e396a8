# An unfrozen stage ignored the reductions of `ReduceLROnPlateau`

- **Found by** the independent test of the operator's tools.
- **Showed as** a backbone that trained at 0.02 after an update unfroze it, while the head trained at 0.00001. The model had its own `build_stage`, and `create_optimizer` selected the trainable parameters.
- **Cause:** such a frozen stage had no optimizer, and kept only its [count of updates](unfrozen-stage-restarts-schedule.md). No count restores a schedule that depends on the losses.
- **Fix:** with `build_version`, a frozen stage keeps an empty optimizer if its scheduler is `ReduceLROnPlateau`. That scheduler gets every loss, as in the other stages.
- **Test:** `test_unfrozen_stage_has_the_reductions_of_a_plateau`.
- **Cost:** the state digests of such a stage change under `build_version`, which no release has.
- **Open:** in a job that an earlier release started, the frozen stage has missed the earlier losses: the test's `upgrade` cases. Its values would have to come from another stage, with the same
  obstacle as the count. No fix was attempted. A refusal needs the other stages' rates too, since a scheduler that an update has added also lacks those losses, and is right.
  By reading, a custom scheduler that uses losses or random numbers, and a rate that the optimizer decays, also start anew in such a stage. Neither was tested.
