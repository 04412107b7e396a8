# A validation evaluated a new revision's step with the old code

- **Found by** the independent test of the core.
- **Showed as** a stored loss of 1.25 for a step whose loss was 125.38, after an update that applied while the holders built their stage for the validation.
- **Cause:** a holder compared the revision only when it opened the session, and the step is chosen later.
- **Fix:** it compares the revision again when it loads the step. The client then repeats the validation.
- **Test:** `test_step_is_loaded_only_with_the_current_revision` in `tests/worker/test_validation_server.py`.
- **Cost:** none.
