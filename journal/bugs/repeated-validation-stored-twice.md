# A repeated validation result was stored twice

- **Found by** the independent test of clients.
- **Showed as** the steps 1, 2, 1 in the history, with the oldest result shown as the newest.
- **Cause:** a result was compared only with the latest one of its name.
- **Fix:** it is compared with the newest 1,000 results too.
- **Test:** `test_repeated_validation_is_stored_once`.
- **Cost:** storing a result reads up to 21 pages of the store.
