# An empty CSV spool became a source of JSON lines

- **Found by** an independent test of the feed's sources.
- **Showed as** 0 of 8 later batches, after a cleaner had left only `transfers.jsonl`.
- **Cause:** the format came from the records of the files that existed.
- **Fix:** the state file stores it. Without that, it comes from the names in the positions, which also repairs a feed of 0.5.0 that has switched.
- **Test:** `test_empty_spool_keeps_its_format` in `tests/feed/test_spools.py`.
- **Cost:** a spool that changes its format needs another `--producer`, as the notice says.
