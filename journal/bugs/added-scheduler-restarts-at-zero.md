# A scheduler that an update added started at position 0

- **Found by** the audit of revisions, and the independent test of updates.
- **Showed as** a repeated warm-up, with weights 0.031 from the schedule at update 30.
- **Cause:** only a scheduler counted the updates.
- **Fix:** the image counts them. For an earlier release's image, the count comes from the scheduler, the optimizer's `step`, or else the step number.
- **Test:** `test_new_settings_take_effect` in `tests/compute/test_revision_merge.py`.
- **Cost:** the image's values grow. Only revisions with `compute_version` change.
