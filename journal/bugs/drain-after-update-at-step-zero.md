# A drain after an update at step 0 stopped the job

- **Found by:** the independent test of updates.
- **Symptom:** All holders were released at once, and no spare could take the stage.
- **Cause:** Placement assumed that any server can create version 0, which workers refused to do under a revision.
- **Fix:** After a revision, version 0 is copied like any other state. Without a source, a worker creates it, and keeps it if its digest matches.
- **Test:** `simulation/test_update_overlaps.py`, the tests with `version_0` in their names.
- **Cost:** Such a drain waits for a copy.
