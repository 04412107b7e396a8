# `--steps` refused another size after an update of an upgraded job

- **Found by:** The independent test of the feed's fixes, before a release.
- **Symptom:** After an update of `max_gradient_norm`, a new `--rows-per-batch` was refused.
- **Cause:** Every revision with the code and the options from before the upgrade counted as no update.
- **Open:** A fix counted later revisions as updates once the batch sizes were recorded. It was undone, since it [skipped rows](feed-steps-accepted-changed-data.md), which is worse than this refusal.
- **Test:** `test_steps_change_their_size_after_a_settings_update_of_an_upgraded_job` in `tests/feed/test_model_updates.py`, expected to fail.
