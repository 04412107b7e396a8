# An activation above 1 GiB blocked the job

- **Found by** the independent check of clients' records.
- **Showed as** no commit for 87 s after a valid batch, while `skip-step` was refused.
- **Cause:** the transport dropped the message with only a log line, so the step neither failed nor ended.
- **Fix:** an executor's call fails if its output cannot be sent. The job halts with `model_error` and the size, and the step can be skipped.
- **Test:** `test_batch_with_an_oversized_activation_is_refused_or_can_be_skipped` in `tests/known_bugs/test_update_halts.py`.
- **Cost:** none.
