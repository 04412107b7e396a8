# A rollback within the current revision needed earlier code

- **Found by:** the independent test of updates and rollbacks.
- **Symptom:** After `status` had released the earlier code, a rollback to step 40 of a revision from step 11 failed.
- **Cause:** Only the newest three snapshots stayed, so the replay started at step 0.
- **Fix:** Each coordinator also keeps its first snapshot of the current revision.
- **Test:** `test_first_snapshot_of_the_current_revision_stays_until_the_base_has_that_revision` in `tests/coordinator/test_snapshot_policy.py`.
- **Cost:** One more snapshot on disk after an update, or two if a rollback discarded the first.
