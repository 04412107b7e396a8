# A successor kept its predecessor's `lr_scale`

- **Found by** the independent test of backups.
- **Showed as** weights that changed at a scheduled rate of 0.
- **Cause:** every group key that is no constructor argument counted as running state.
- **Fix:** the image describes the build that wrote it. What differs from the new build takes effect, and everything else continues.
- **Test:** `test_new_settings_take_effect` in `tests/compute/test_revision_merge.py`.
- **Cost:** the image's values grow. Only revisions with `compute_version` change.
