# `--steps` refused another size after an update of an upgraded job

- **Found by:** The independent test of the feed's fixes, before a release.
- **Symptom:** After an update of `max_gradient_norm`, a new `--rows-per-batch` was refused.
- **Cause:** Every revision with the code and the options from before the upgrade counted as no update.
- **Undone:** Counting later revisions as updates once the batch sizes were recorded, which [skipped rows](feed-steps-accepted-changed-data.md).
- **Fix:** Only the revision that directly follows the last one of the earlier release counts as no update. That depends on the manifest alone.
- **Cost:** As in any other job, the last batch before a settings update is not compared. An operator's update that itself upgrades the job counts as the upgrade.
- **Test:** `test_steps_change_their_size_after_a_settings_update_of_an_upgraded_job` in `tests/feed/test_model_updates.py`.
