# A load reordered a scheduler's dict

- **Found by** the independent test of models.
- **Showed as** a wrong rate on workers from update 10, and a log that did not replay.
- **Cause:** the encoding sorted dict keys by `repr`.
- **Fix:** with `compute_version`, the parameter groups and the scheduler are nodes of the attribute graph. Every holder and replay reset them from the stored form after each step. Dicts in the optimizer's state keep their order, and a type or key that would load differently is refused. Replay also loads version 0, as workers do, so an earlier release's log replays.
- **Test:** `test_replay_loads_version_0_as_workers_do`, and `test_state_is_stored_exactly` and `test_step_whose_optimizer_state_would_load_differently_is_refused` in `tests/compute/test_exact_state.py`.
- **Cost:** the image's values grow. Only revisions with `compute_version` change.
