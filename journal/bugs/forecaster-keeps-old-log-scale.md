# Exports kept `is_log_scale` after an update

- **Found by** the independent test of models.
- **Showed as** forecasts up to 244% off.
- **Cause:** the option is stored in a buffer, and all buffers continued.
- **Fix:** the image describes the build that wrote it. What differs from the new build takes effect, and everything else continues. That includes constant buffers. Each update also writes the forecaster's flag, so it is right after a stale image or a weights-only snapshot.
- **Test:** `test_constant_buffer_and_initial_number_change_but_random_and_trained_buffers_continue` in `tests/compute/test_revision_merge.py`.
- **Cost:** the image's values grow. Only revisions with `compute_version` change. A changed buffer costs each holder a second build and a copy of the image.
