# A validation trusted a holder's memory

- **Found by:** the independent test of clients.
- **Symptom:** After one flipped bit, a wrong loss was stored as the step's.
- **Cause:** The pinned image was loaded without a check.
- **Fix:** The holder checks its chunks first.
- **Test:** `tests/operations/test_validation_inputs.py`.
- **Cost:** One pass over the state for each validation.
