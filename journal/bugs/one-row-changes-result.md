# `squeeze()` changed the result in microbatches of one row

- **Found by** the independent test of models.
- **Showed as** an error of 0.38 updates with batches of six rows.
- **Cause:** the trial of one row noticed only exceptions.
- **Fix:** it also compares a row's output alone and beside its copy, under constant draws. If they differ, microbatches have at least two rows. Equal rows keep batch normalization out of that comparison.
- **Test:** `test_model_whose_result_differs_for_one_row_gets_larger_microbatches` in `tests/compute/test_training_loop_code.py`.
- **Cost:** forward passes of three rows in the trial.
