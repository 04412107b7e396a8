# A state with an added parameter group could not be loaded

- **Found by** the independent test of models.
- **Showed as** a halt after one crash, five steps after a hook had called `add_param_group`.
- **Cause:** a load demanded the built number of groups, but no step checked it.
- **Fix:** with `compute_version`, the parameter groups and the scheduler are nodes of the attribute graph. Every holder and replay reset them from the stored form after each step. An added group thus loads. A new split or grouping refuses it.
- **Test:** `test_state_is_stored_exactly` in `tests/compute/test_exact_state.py`, and `test_added_group_cannot_move_to_another_split`.
- **Cost:** the image's values grow. Only revisions with `compute_version` change. A state that an earlier release committed with an added group remains unloadable.
