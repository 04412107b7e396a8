# The trial's step refused a job with an unused parameter

- **Found by** the independent test of the fix.
- **Showed as** "the optimizer needs 'momentum'" for every update, with an optimizer that creates its state only in step 1.
- **Cause:** the trial's step gave a gradient to a parameter that never has one.
- **Fix:** only parameters with state get one, and a key is missing only if no parameter has it.
- **Test:** `tests/executor/test_installations.py`.
- **Cost:** a setting that one group already has, and that an update gives to another, is not tested.
