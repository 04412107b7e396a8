# A tensor as learning rate broke replay

- **Found by** the independent test of models.
- **Showed as** exit code 1 of `replay`, for AdamW with two groups and `StepLR`.
- **Cause:** the groups share one tensor, and a load gave each its own copy. Workers had loaded the state, and replay had not.
- **Fix:** with `compute_version`, the parameter groups and the scheduler are nodes of the attribute graph. Every holder and replay reset them from the stored form after each step. Replay also loads version 0, as workers do, so an earlier release's log replays.
- **Test:** `test_replay_loads_version_0_as_workers_do`, and `test_state_is_stored_exactly` in `tests/compute/test_exact_state.py`.
- **Cost:** the image's values grow. Only revisions with `compute_version` change.
