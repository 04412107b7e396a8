# `--steps` guessed the earlier batch sizes without its state directory

- **Found by:** The README's known issues listed it.
- **Symptom:** After 2 batches of 4 rows and an update, a batch of 8 started at row 16.
- **Cause:** Without a record, all earlier batches were taken to have the current size.
- **Fix:** The feed rebuilds the last batch with the current size, and then with the row counts of the job's log, and uses those that the cluster confirms. If the update changed the values too, it continues only if the log shows the current size for all batches. Otherwise it stops, since a tensor's rows need not be the source's, and `--earlier-batches` states the sizes.
- **Test:** `test_steps_without_a_state_directory_take_the_earlier_sizes_from_the_log` and the two after it in `tests/feed/test_model_updates.py`. On a real fleet, six runs with three sizes and no state directory committed rows 0 to 83 once each.
- **Cost:** Such a run may list the log's commits. If the values changed and the log lacks the batches, or `build_batch` drops rows, an unchanged size must be stated too.
