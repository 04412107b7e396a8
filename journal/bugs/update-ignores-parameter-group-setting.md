# An update ignored `swa_lr` and `lr_scale`

- **Found by** the independent test of updates.
- **Showed as** weights 0.022 from PyTorch's, after an update that printed the change.
- **Cause:** every group key that is no constructor argument counted as running state.
- **Fix:** the image describes the build that wrote it. What differs from the new build takes effect, and everything else continues.
- **Test:** `test_new_settings_take_effect` in `tests/compute/test_revision_merge.py`, and `test_random_settings`.
- **Cost:** the image's values grow. Only revisions with `compute_version` change.
