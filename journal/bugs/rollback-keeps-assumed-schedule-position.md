# A stage without an update count kept its schedule position across a rollback

- **Found by** the independent test of upgrades.
- **Showed as** learning rates of 0.0018 and 0.008 in two stages, after a rollback from step 40 to 10 and an update that unfroze one.
- **Cause:** for an image without a count, the executor counted every step before the running one. The image cannot say more, since a rollback restores its exact bytes.
- **Fix:** the plan has the number of earlier steps that rollbacks undid or skipped, and the executor subtracts it.
- **Test:** `test_plan_counts_the_steps_that_rollbacks_discarded`, `test_added_scheduler_starts_at_the_restored_step`.
- **Cost:** one field in the plans after a rollback, only with `compute_version`. The queued batches that a rollback of 5548648 skipped still count, like other skipped steps.
