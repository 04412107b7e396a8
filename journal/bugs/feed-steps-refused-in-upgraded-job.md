# `--steps` refused another size after an update of an upgraded job

- **Found by:** The independent test of the feed's fixes, before a release.
- **Symptom:** After an update of `max_gradient_norm`, a new `--rows-per-batch` was refused.
- **Cause:** Every revision with the code and the options from before the upgrade counted as no update.
- **Fix:** Once this release has recorded the producer's batch sizes, only the automatic revision does. Before that the comparison stays, since it detects rows that the earlier release parsed differently.
- **Test:** `test_steps_change_their_size_after_a_settings_update_of_an_upgraded_job` in `tests/feed/test_model_updates.py`.
- **Cost:** None.
