# An unfrozen stage had another position in the schedule

- **Found by** the independent test of the operator's tools.
- **Showed as** different learning rates in two stages, after an update that unfroze one in a successor, or after skipped steps.
- **Cause:** a stage without an optimizer did not count its updates, so it took the step's number.
- **Fix:** with `compute_version`, every stage counts them. An image of an earlier release still gets the step's number.
- **Open:** that number is wrong if the earlier release skipped steps or started the job as a successor, as the independent test of the fix showed. A frozen stage's image is the same with and without those, so the count must come from another stage, through a new field of the revision. That was not attempted: an older worker would ignore the field, and [such a field made holders disagree](old-worker-ignores-initial-options.md). Refusing the update would leave no way to unfreeze the stage.
- **Test:** `test_unfrozen_stage_joins_the_schedule_of_the_others` in `tests/compute/test_schedule_continuity.py`.
- **Cost:** the state digests of a stage without an optimizer change under `compute_version`, which no release has.
