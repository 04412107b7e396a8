# After a lost state file, one future row made the forecaster's feed ignore all new rows

- **Found by** an independent test of the clients.
- **Showed as** "Submitted 0 batches" for 11,520 new rows, after old files were deleted.
- **Cause:** without its state, the feed counts only rows after the cursor's time, which a plan or a wrong clock had moved into the future.
- **Fix:** rows with only known columns do not move that time. The cursor also has the gaps of over two hours between the fed rows' times, and a row inside one is new. A first fix counted the rows after such a gap instead, and failed above 64 of them.
- **Test:** `test_new_rows_count_although_a_future_row_was_fed` in `tests/forecasting/test_lost_state.py`. Its case of a wrong clock whose times overlap the new rows is still open.
- **Cost:** the cursor has two further optional items. It has up to 68 gaps, about 2 KB for daily rows.
