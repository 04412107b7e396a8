# A second host's source with the same name gave the forecaster no batch

- **Found by** an independent test of the clients.
- **Showed as** "Submitted 0 batches" and an exit status of 0 for `south/traffic`, after another host had fed `north/traffic`.
- **Cause:** both had the same default producer, and the cursor had only a count and a time.
- **Fix:** the cursor has digests of the schema and of the last row's series. If a whole pass with that schema lacks that series, and a batch of rows would count as already fed, the feed stops and names `--producer`.
- **Test:** `test_other_source_of_the_same_producer_is_refused` in `tests/forecasting/test_lost_state.py`.
- **Cost:** the same refusal follows a lost state if all rows of that series were deleted, but older rows of others were not.
