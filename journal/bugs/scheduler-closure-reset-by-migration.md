# A migration reset a scheduler's closure

- **Found by** the independent test of models.
- **Showed as** an error of 0.33 against PyTorch, and a log that did not replay.
- **Cause:** only the scheduler's `state_dict` was stored, which omits closures.
- **Fix:** with `compute_version`, the parameter groups and the scheduler are nodes of the attribute graph. Every holder and replay reset them from the stored form after each step.
- **Test:** `test_state_is_stored_exactly` in `tests/compute/test_exact_state.py`.
- **Cost:** the image's values grow. Only revisions with `compute_version` change.
