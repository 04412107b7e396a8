# The automatic revision restarted a schedule with its own `step`

- **Found by** the independent test of the operator's tools.
- **Showed as** a rate of 0.1 instead of 0.00193 in the step after the upgrade of a `5548648` job, with a warm-up wrapper that delegates to a second scheduler.
- **Cause:** a legacy image has no update count, and the scheduler's counter was preferred to the optimizer's. A wrapper stops counting, and a restart resets `last_epoch`. The schedule was then recomputed at that count.
- **Fix:** a scheduler's counter serves only if PyTorch's `step` has advanced it. Otherwise the count is the optimizer's or the step number, corrected against the counters of the scheduler and of those that it wraps. If an upgrade's recomputation still differs from the stored values, those continue.
- **Test:** `test_revision_continues_the_scheduler` and `test_new_schedule_of_a_legacy_job_continues_at_its_update_count` in `tests/compute/test_schedule_continuity.py`.
- **Cost:** with plain SGD and such a scheduler, the upgrade's first step recomputes the schedule from the scheduler's counter to the step number.
