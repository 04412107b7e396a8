# An applied update waited five minutes for a lost stage

- **Found by** the rerun of the script for a restart during an update.
- **Showed as** a `livestage update` that neither printed the stored revision nor ended, after all holders of a stage were cut off.
- **Cause:** it waited for the new revision's checkpoints until its timeout, although no live server could write one.
- **Fix:** it stops waiting once such a stage halts the job, and says to keep the old packages.
- **Test:** `test_update_waits_for_a_lost_stage_only_if_it_has_a_live_member`.
- **Cost:** none.
