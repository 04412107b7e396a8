# A module with a traced layer failed every validation

- **Found by** the independent test of models. No release had the bug.
- **Showed as** a `TypeError` from `validate`, for a job that trains.
- **Cause:** `UnsplitView` took `_parameters` for a dict in the module's `vars`. A traced module forwards it to a wrapper.
- **Fix:** it uses only `getattr` and `items`.
- **Test:** `test_module_with_a_traced_submodule_validates` in `tests/compute/test_stage_copies.py`.
- **Cost:** none.
