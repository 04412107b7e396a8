# The automatic revision restarted a schedule

- **Found by** the independent test of the fix.
- **Symptom:** A job of `5548648` with `CosineAnnealingWarmRestarts` was upgraded at step 7. Seven steps later, its weights differed by 0.0135 from the job that was not upgraded. Schedulers with their own counter, or advanced in `create_scheduler`, moved too.
- **Cause:** A legacy image has no update count. The estimate was `_step_count - 1`, but a class that overrides `step` leaves that at 0.
- **Fix:** The estimate is the first counter that has advanced, less its built value. It is then corrected against the recomputed scheduler's counters. If no count reproduces them, the stored scheduler continues.
- **Test:** `test_revision_continues_the_scheduler` in `tests/compute/test_schedule_continuity.py`.
- **Cost:** None.
