# An update that replaced the old code lost a stage at a restart

- **Found by:** the developers' closing review, and the independent test of updates.
- **Symptom:** After the files were replaced and the holders restarted, `update` accepted the installation, and the job halted with `stage_lost`.
- **Cause:** Nothing checked that the installed code repeats the steps after the checkpoints. In an idle job, the old checkpoint also stayed the one to restart from.
- **Fix:** Servers that refuse the job replay their disks during the trial, and the update is refused if they cannot reach the head. The retention floor rises to a new revision without a commit, a worker skips to a newer checkpoint if a step keeps failing, and `update` waits for the new checkpoints. Code that is deleted before then cannot be repeated by any means, so a restart in that interval still needs the old files.
- **Test:** `operations/test_updates.py`, `update_refuses_an_installation_that_cannot_repeat_the_steps_after_the_checkpoints`; `simulation/test_update_overlaps.py`, `idle_job_restarts_without_the_earlier_code`.
- **Cost:** `update` returns one checkpoint later.
