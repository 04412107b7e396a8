# A lost state file changes the model's columns

- **Found by** the independent test of the feed's cursors.
- **Showed as** `7.0` in place of the id `007`, with exit 0, once the files with ids such as `A1` were deleted. A file with reordered columns
  likewise set the order that the model got. A date order that earlier files had settled became ambiguous again.
- **Cause:** the cursor had the schema, but the feed used it only to recognize fed files, and inferred a new one. Only the state file had the order.
- **Fix:** a new state file starts with the cursor's schema and orders. They add about 40 bytes, so 110 columns with names of three words fit.
  For wider tables the cursor has two digests, and another order of the same columns is refused. Deleting the state file no longer repairs a
  wrong role. The key that the error names does.
- **Test:** `test_model_gets_the_same_columns_without_a_state_file`, `test_wide_table_in_another_order_is_refused_without_a_state_file`.

## Short runs never log all positions

After a batch of 1,500 files and one more run, a lost state file still stopped the feed. The cursor said only that some positions were unlogged, so each run attached
the same first 1,024. They are now attached in sorted order, and the cursor counts the rest (`test_runs_of_one_batch_each_log_the_remaining_positions`).
The two digests above at first made a full cursor exceed its limit, since its size was computed with zeros in their place.

## What held

| Source | Events | Result |
|---|---|---|
| Prometheus 2.42, scraping every 0.5 s, for rows | Series that come and go, staleness markers, NaN, failed scrapes, a retention of 100 s, a killed server, two lost state files, a restore | 3,472 samples once each, and no false stop |
| Prometheus, for the forecaster | Backfills 70 hours behind a running and a stopped feed, a lost state file | All 1,320 rows counted once |
| 1,700 files | A rollback with `--retrain`, an old and a lost state file, a restore | Each row once. The largest cursor had 3,991 bytes |
| 52 variants of a table, and the three data sets | No schema file | No misread row |

A label that first appears in a running stream stops a model that takes rows, as a new column does, and the error names the key.
A selector of 300 metrics in 64 ranges needs 19,200 queries for a count. That took 78 s on three busy cores, and reading its 20,700 samples took 2 s.
