# After a lost state file, one future row made the forecaster's feed ignore all new rows

- **Found by** an independent test of the clients.
- **Showed as** "Submitted 0 batches" for 11,520 new rows, after old files were deleted.
- **Cause:** without its state, the feed counts only rows after the cursor's time, which a plan or a wrong clock had moved into the future.
- **Fix:** rows with only known columns do not move that time. Up to 64 rows after a step of over two hours do not either. The cursor has their count, which is subtracted, so no row counts twice.
- **Test:** `test_new_rows_count_although_a_future_row_was_fed` in `tests/forecasting/test_lost_state.py`. Its case of 100 rows is still open.
- **Cost:** the cursor has two further optional items. After a lost state and deleted files, up to 64 new rows make no batch due.
