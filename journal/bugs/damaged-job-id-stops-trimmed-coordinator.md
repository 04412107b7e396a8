# A damaged manifest stopped a coordinator with a trimmed log

- **Found by** the independent test of the core.
- **Showed as** a fatal error about another `job_id` at every start.
- **Cause:** only the hash of step 1 told damage from another job's log, and a trim deletes that step.
- **Fix:** `manifest.json` has a checksum. A coordinator adds it to an earlier release's log at its first start.
- **Test:** `test_damaged_job_id_of_a_trimmed_log_is_rewritten`.
- **Cost:** one more key in the file, which earlier releases ignore.
