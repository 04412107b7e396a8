# `feed` and `validate` accepted outdated model code

- **Found by:** The independent test of the clients.
- **Symptom:** After an update of `build_batch`, 20 of 20 rows had the old scaling, and the validation loss was 0.090 instead of 0.031.
- **Cause:** Neither command compared its code with the job's fingerprint.
- **Fix:** Both compare it at their start and after each update. Built-in models are exempt, since hosts are upgraded one by one.
- **Test:** `test_feed_with_other_model_code_stops_and_loses_no_row` in `tests/feed/test_model_updates.py`.
