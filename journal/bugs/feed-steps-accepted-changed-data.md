# `--steps` accepted changed data once in an upgraded job

- **Found by:** The independent test of the fixes, before a release.
- **Symptom:** 15 rows were skipped.
- **Cause:** The marker's revision depended on whether batch sizes were recorded, so the second run saw an update.
- **Fix:** [That fix](feed-steps-refused-in-upgraded-job.md) is undone.
- **Test:** `test_steps_refuse_changed_data_in_the_second_run_in_an_upgraded_job` in `tests/feed/test_model_updates.py`.
- **Cost:** The earlier refusal returned, and got another fix.
