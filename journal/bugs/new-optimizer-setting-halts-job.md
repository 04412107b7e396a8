# An update that turned on `amsgrad` halted the job

- **Found by** the independent test of updates.
- **Showed as** a `KeyError` in the first step of an accepted revision. RMSprop's `momentum` and `centered` did the same.
- **Cause:** PyTorch creates the moments of these settings only for a parameter without state.
- **Fix:** a revision, a successor or a rollback adds them as zeros, which is their initial value. For another library's optimizer, the trial takes one step from the loaded state, and refuses the update if a key is missing that a first step creates.
- **Test:** `test_moment_of_a_new_setting_starts_at_zero` in `tests/compute/test_revision_merge.py`, and `tests/executor/test_installations.py`.
- **Cost:** the trial of such an optimizer builds its stage twice, because the process that took the step is discarded.
