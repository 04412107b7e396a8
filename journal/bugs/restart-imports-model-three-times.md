# A restart during an update imported the model three times

- **Found by** the independent test of updates.
- **Showed as** 40.3 s from the restart to the next commit.
- **Cause:** the first view closed the old revision's template before the worker had listed its checkpoints.
- **Fix:** earlier templates stay until the files are listed.
- **Test:** `test_restart_during_an_update_imports_each_revision_once`.
- **Cost:** none measured.
