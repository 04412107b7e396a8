# A lost stage kept a spare whose old disk could not restore it

- **Found by** an independent test of the workers.
- **Showed as** the loss of a second stage after 30 s of notice, beside a live spare.
- **Cause:** [the earlier fix](lost-stage-keeps-idle-spare.md) freed only learners without a checkpoint.
- **Fix:** a learner reports when it has replayed its whole disk and is still below the retention floor. It then counts as empty. The leader cannot infer this from the version, which is also low while a current disk replays.
- **Test:** `test_reclaimed_stage_takes_the_learner_whose_old_disk_cannot_restore_a_lost_stage`.
- **Cost:** the old checkpoint is deleted. A worker of an earlier release does not report it, and stays.
