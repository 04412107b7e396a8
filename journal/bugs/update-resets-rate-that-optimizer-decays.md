# Every update reset a rate that the optimizer decays

- **Found by** the independent test of updates.
- **Showed as** a rate that returned from 0.0015 to 0.1 after an update of `name`.
- **Cause:** `lr` was always taken from the new build.
- **Fix:** the image describes the build that wrote it. What differs from the new build takes effect, and everything else continues. Steps record which group keys other code than the scheduler writes.
- **Test:** `test_revision_without_a_difference_changes_no_bit` in `tests/compute/test_revision_merge.py`, and `test_random_job`.
- **Cost:** the image's values grow. Only revisions with `compute_version` change.
