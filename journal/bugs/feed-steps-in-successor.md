# `--steps` was refused in a successor with other batches

- **Found by:** The independent test of the clients.
- **Symptom:** 0 of 5 batches were submitted.
- **Cause:** Revision 0 of the successor was taken to have built the last batch.
- **Fix:** An inherited last batch is not compared.
- **Test:** `test_steps_continue_in_a_successor_with_other_batches` in `tests/feed/test_model_updates.py`.
