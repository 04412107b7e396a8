# `rollback --retrain` filled the queue with large batches

- **Found by:** the independent test that records clients' requests.
- **Symptom:** With batches of 32 MB, the retraining queued 16, which is all of the 512 MiB, and a producer waited for 7 s. The manual says half of the queue.
- **Cause:** Its limit was half of `max_pending_batches`, whatever their size.
- **Fix:** It also stops at half of `MAX_PENDING_BYTES`. One batch is always allowed, so a larger one still trains. A paused job still uses the whole queue.
- **Test:** `test_retrained_batches_take_half_of_the_pending_bytes` in `tests/coordinator/test_rollback_requests.py`.
- **Cost:** One more pass over the queue at each tick and commit of a retraining.
