# A validation evaluated old batches with the new model

- **Found by** the independent test of the clients.
- **Showed as** a stored metric of 50,000 for 500, when a validation waited for another one during an update of an input scale.
- **Cause:** each attempt took the newest manifest, but the command compared it with its batches only once.
- **Fix:** each attempt gets its batches from a function of the manifest that it evaluates. The holders refuse any other revision.
- **Test:** `test_each_attempt_has_the_batches_of_its_revision` in `tests/operations/test_validation_inputs.py`.
- **Cost:** none.
