# A module with a traced layer failed every validation

- **Found by** the independent test of models. No release had the bug.
- **Showed as** a `TypeError` from `validate`, for a job that trains.
- **Cause:** `UnsplitView` took `_parameters` for a dict in the module's `vars`. A traced module forwards it to a wrapper.
- **Fix:** it uses only `getattr` and `items`.
- **Test:** `test_module_with_a_traced_submodule_validates` in `tests/compute/test_stage_copies.py`.
- **Cost:** none.
- **Also:** a scripted layer crashed `check` in `5548648` too, because it accepts no hook. The trace now skips it (`test_module_with_a_scripted_submodule_trains`).
