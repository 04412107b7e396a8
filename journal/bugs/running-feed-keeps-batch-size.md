# A running feed kept its batch size after an update

- **Found by** an independent test of the clients.
- **Showed as** batches of 10 rows after an update to 40, until a restart.
- **Cause:** the batcher copied the new model without its rows per batch.
- **Fix:** it copies both. The batch that finds the update keeps its rows.
- **Test:** `test_running_feed_applies_an_update_of_the_batch_size` in `tests/feed/test_model_updates.py`.
- **Cost:** none.
