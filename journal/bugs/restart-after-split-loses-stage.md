# A restart directly after a split's commit deleted a stage's only copies

- **Found by:** an independent test of backups and splits.
- **Showed as:** `stage_lost` at the split's step with every disk intact, if the workers were killed before the next leader's first view.
- **Cause:** the image is a temporary file until its claim, so a restarted worker reported its checkpoint of the previous split, whose stages have the same numbers.
  The leader made it a spare for that stage, and a spare deletes its temporary files.
- **Fix:** a heartbeat has the image and the checkpoint's version. A worker cannot know whether the split committed, so one function, `select_stored_stage`, picks the state of the
  current split: in the coordinator for every heartbeat, and in the worker for every view. The committed image stays like a checkpoint when the worker loses its stage or leaves a history.
- **Same mistake:** a claim that waited for a slow disk deleted an image that the worker had reported meanwhile, so offers now wait for the claim. After an interrupted claim,
  the worker reported the first checkpoint of the directory, and now reports the newest.
- **Tests:** `tests/simulation/test_phase_crashes.py`, which also removes the fix, and the two tests of splits in `tests/storage/test_worker_files.py`.
- **Cost:** two fields of the heartbeat, and so wire protocol 5.
