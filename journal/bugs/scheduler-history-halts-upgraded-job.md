# A scheduler's history halted an upgraded job

- **Found by** the independent test of the fix.
- **Symptom:** A step was refused once a list that the scheduler reads had over 262,144 characters. `5548648` stored it.
- **Cause:** With `compute_version`, the scheduler's values are attributes, and got their size limit.
- **Fix:** The scheduler's own attributes have no limit.
- **Test:** `test_revision_continues_the_scheduler` in `tests/compute/test_schedule_continuity.py`.
- **Cost:** The image has such a list twice.
