# A batch of the old schema ran with the new one

- **Found by** the independent test of updates.
- **Showed as** a `model_error` halt after an update that renamed a tensor while a 24 MB batch was being replicated.
- **Cause:** the update counted only accepted batches, and a batch was validated only on arrival.
- **Fix:** the update also counts the batches that are being replicated. While it is being stored, or if it overtakes a validation, a batch gets `BackpressureError`, and its retry is validated again.
- **Test:** `test_batch_of_the_old_schema_never_runs_with_the_new_one` and `test_batch_waits_while_a_new_schema_is_being_stored` in `tests/known_bugs/test_update_halts.py`.
- **Cost:** none for an update that keeps the schema.
