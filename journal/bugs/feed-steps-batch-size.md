# `--steps` skipped or repeated rows after a change of the batch size

- **Found by:** The README's known issues listed it.
- **Symptom:** After 2 batches of 4 rows, a batch of 8 started at row 16.
- **Cause:** The position was the number of batches times the current size.
- **Fix:** The state directory has the size of each range of batches. Without that file, [the job's log has them](feed-steps-sizes-lost.md).
- **Test:** `test_steps_continue_at_the_next_row_after_updates_of_the_batch_size` in `tests/feed/test_model_updates.py`.
