# A `--steps` run that outlasted an update could not be resumed

- **Found by:** The independent test of the fix.
- **Symptom:** After an update of `build_batch` during the run, the restart was refused with 3,730 of 4,000 rows not fed.
- **Cause:** The running feed kept its model, but the restart took every batch after the update for one of the new model.
- **Fix:** The producer's marker in the state directory records the revision and its first batch.
- **Test:** `test_last_batch_of_a_run_that_outlasted_an_update_is_not_compared` in `tests/feed/test_steps_after_update.py`.
- **Cost:** None.
