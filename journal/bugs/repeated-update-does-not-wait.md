# A repeated `update` did not wait for the new revision's checkpoints

- **Found by** an independent test, as a lead, and then reproduced on real processes with paused holders.
- **Showed as** "The job has this configuration and code" and no warning, while a holder's restart needed the old code. The manual then allows deleting it.
- **Cause:** only a run that applied a change waited.
- **Fix:** every run without `--dry-run` waits.
- **Test:** `test_repeated_update_waits_for_checkpoints`.
- **Cost:** one status request.
