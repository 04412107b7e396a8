# An abandoned coordinator served its records as committed

- **Found by** the independent test of coordinators.
- **Showed as** 20 abandoned records from a coordinator that returned 36 elections after `history choose`.
- **Cause:** the limit of [32 terms](second-history-after-32-terms.md). Also, nothing compared a log with the store, and a running coordinator kept serving after the choice.
- **Fix:** the log's last hash is compared with the store's commit records, or with the first refilled entry. An abandoned or differing log is not served. A differing one does not count or lead.
- **Related:** a new leader could overwrite a worker's abandoned witness before it told the worker to leave that history. It now sends witnesses only to workers whose last report it contains.
- **Test:** `test_abandoned_coordinator_serves_no_record_after_many_terms`, `test_log_of_another_history_is_detected_without_its_copy_of_the_store`.
- **Cost:** none measured.
