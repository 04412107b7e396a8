# With `update_delay`, the forecaster refused weights of another zone or scale

- **Found by** an independent test of forecasts.
- **Showed as** "the scheduler writes the buffer 'embedding.planning'" from `check`, for an `initial_snapshot` with another `time_zone` or `log_scale`.
- **Cause:** the first update writes the job's options to the model's constant buffers, and the trial took each write in an update for the scheduler's.
- **Fix:** the trial sets those buffers before it starts to compare.
- **Test:** `test_delayed_job_starts_from_weights_with_other_options` in `tests/fixtures/test_forecaster_logs.py`.
- **Cost:** none.
