# `validate --every` kept its batches after an update

- **Found by:** the independent test of clients.
- **Symptom:** It stored a loss of 175,230 instead of 0.38.
- **Cause:** The batches were built once, with the first revision's options.
- **Fix:** They are built again when the options change. The command stops when the code does, since it has imported the old one.
- **Test:** `tests/operations/test_validation_inputs.py`.
