# An upgrade changed weights that NumPy had drawn

- **Found by:** the independent test of backups.
- **Symptom:** A job of version 0.1 that seeded NumPy at import had another version 0 after the upgrade, so it did not replay or
  recover.
- **Cause:** `ac6e081` reseeds NumPy and `random` before `build_stage`.
- **Fix:** A job of version 0.1 is built with those generators as the model's import left them. A step that a later release
  committed is repeated with that release's build.
- **Test:** `tests/fixtures/test_releases.py`.
- **Cost:** If such a job has already passed through a later release, a plain attribute that it drew in `build_stage` returns to
  its original value.
