# A similarity matrix was joined from microbatches

- **Found by** the independent test of clients.
- **Showed as** an error of 1.0 updates, since `compute_loss` got a [16, 4] matrix instead of a [16, 16] one.
- **Cause:** the trial compared only the first dimension of the output with the row count.
- **Fix:** it also compares the other dimensions of the whole batch's output with a microbatch's. A difference selects one microbatch.
- **Test:** `test_output_with_a_column_for_each_row_trains_as_unsplit` in `tests/compute/test_late_effects.py`.
- **Cost:** one more forward pass of the last stage in the trial. A model whose loss ignores such an output loses its microbatches too.
