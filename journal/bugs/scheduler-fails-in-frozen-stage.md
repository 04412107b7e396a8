# A scheduler halted the job in a frozen stage (partly open)

- **Found by** the independent test of the frozen stages.
- **Showed as** an `IndexError` in a wholly frozen stage, from a scheduler that reads `param_groups[1]`.
- **Cause:** since [every frozen stage keeps an empty optimizer](update-cannot-freeze-whole-stage.md), its scheduler runs too, with one default group. Only an exception of the optimizer's `step` was ignored.
- **Fix:** a stage with an empty optimizer also ignores an exception of its scheduler, and records the failure in its image. Unfreezing recomputes that schedule, and never continues it.
- **Tests:** the `schedule` cases of `test_empty_optimizer_is_accepted_and_restarts` and `test_stage_with_an_empty_optimizer_is_unfrozen_as_in_pytorch`, and `test_schedule_that_failed_in_a_frozen_stage_is_not_continued`.
- **Open:** a failed schedule that uses losses cannot be recomputed, so unfreezing is refused, except in a successor with another split. `test_update_unfreezes_a_stage_whose_schedule_failed` is expected to fail.
