# A running feed ignored an update of the model's options

- **Found by:** The independent test of the clients.
- **Symptom:** After an update to `log_scale`, 10 of 10 batches were linear.
- **Cause:** The manifest was read once.
- **Fix:** The feed reads it before each attempt at a new batch, and gives its batcher the new model. If a rebuilt batch conflicts, the earlier payload is repeated, since its reply may have been lost. Batches that are queued or in flight during the update keep the old options.
- **Test:** `test_running_feed_applies_an_update_of_log_scale` in `tests/feed/test_model_updates.py`.
- **Queued batches:** Refusing the update until the queue is empty would gain nothing. With 15 linear batches queued, the forecaster reached the same weights, bit for bit, as with the update after them.
