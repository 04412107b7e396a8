# A migration reset a counter in `__slots__`

- **Found by** the independent test of models.
- **Showed as** an error of 0.39 against PyTorch, and a log that did not replay.
- **Cause:** the attribute graph entered only objects with a `__dict__`.
- **Fix:** it also enters slots, named tuples, attributes of parameters, functions and container subclasses, keyword defaults, and the initial items of `optimizer.state`.
- **Test:** `test_state_is_stored_exactly` in `tests/compute/test_exact_state.py`.
- **Cost:** the image's values grow. Only revisions with `compute_version` change.
