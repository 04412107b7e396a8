# An upgrade halted an optimizer with a named tuple

- **Found by:** the test of upgrades to `compute_version`.
- **Symptom:** The first step with `compute_version` was refused.
- **Cause:** That version refuses values that it cannot store exactly.
- **Fix:** A job that an earlier release started stores such a container as its base class, as that release did.
- **Test:** `tests/compute/test_schedule_continuity.py`.
