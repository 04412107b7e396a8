# Every update advanced a resumed schedule

- **Found by** the independent test of updates.
- **Showed as** a schedule that skipped 1,000 positions after an update of `name`.
- **Cause:** `last_epoch` was taken for the number of updates, also if the scheduler was built with one.
- **Fix:** the image counts the updates. An unchanged schedule of PyTorch continues, and a changed one takes that many steps.
- **Test:** `test_revision_without_a_difference_changes_no_bit` in `tests/compute/test_revision_merge.py`.
- **Cost:** the image's values grow. Only revisions with `compute_version` change.
