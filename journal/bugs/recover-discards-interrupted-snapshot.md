# `recover` gave up a snapshot after one connection reset

- **Found by** the independent test of the operator's tools.
- **Showed as** a replay from step 1, although a snapshot of step 600 existed.
- **Cause:** the download's own duration used up the timeout for retries.
- **Fix:** the timeout starts again after an interrupted transfer, for up to three transfers.
- **Test:** `test_recover_repeats_interrupted_snapshot_download`.
- **Cost:** none.
