# A damaged queued batch left the job without a leader at the second start

- **Found by** the independent test of the fix for [empty coordinators](empty-coordinators-lead.md), which caused it.
- **Showed as** "acknowledged data is missing" after two starts of a single coordinator, so the producer could not replace the batch.
- **Cause:** the first start deleted the damaged file, the only evidence that the disk was not old. Also, a torn file of another batch with that step counted as such evidence.
- **Fix:** the file is emptied, and kept until its step is in the log. It counts only for the batch whose digest is in its name.
- **Test:** `test_producer_replaces_a_damaged_batch_after_several_starts`, `test_torn_batch_is_no_evidence_of_another_batch_and_is_deleted`.
- **Cost:** each start reports the file again until then.
