# A stale disk passed an update's trial for its stage

- **Found by** the review of the update's trial.
- **Showed as** an accepted update in the simulator, while a stage's holders were down and only a worker with an old checkpoint ran. No worker had loaded that stage's state with the new code.
- **Cause:** the leader counted every worker whose disk had the stage, unless that worker refused the job.
- **Fix:** only a worker that has the head counts. The update waits for a member that is catching up.
- **Test:** `test_stale_disk_is_no_trial_of_its_stage` in `tests/simulation/test_update_overlaps.py`.
- **Cost:** a lost stage must be recovered before an update.
