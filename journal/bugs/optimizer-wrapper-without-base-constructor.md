# A wrapper such as Lookahead could not be built with `compute_version`

- **Found by** the independent test of the fix.
- **Symptom:** A subclass of `Optimizer` that does not call its `__init__` raised `AttributeError` in a new job, an update and the automatic revision. `5548648` trained it.
- **Cause:** `is_plain_step` read the hook tables, which only that constructor creates.
- **Fix:** It first tests whether `step` is PyTorch's.
- **Test:** `test_optimizer_need_not_initialize_its_base_class` in `tests/compute/test_schedule_continuity.py`.
- **Cost:** None.
