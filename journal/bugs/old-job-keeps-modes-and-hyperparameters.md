# A job of an earlier release kept eval mode or its predecessor's rate

- **Found by** the review of known limits.
- **Showed as** dropout that stayed off, and a successor of version 0.1 that trained at the old rate.
- **Cause:** those jobs keep their bits so that they replay.
- **Fix:** an update with `training_mode = true` calls `train()`. Any revision gives a PyTorch optimizer the job file's settings, and an update gets the whole batch's loss.
- **Test:** `test_update_turns_on_the_training_mode` and `test_update_gives_a_successor_of_version_0_1_the_rate_of_its_job_file` in `tests/compute/test_revision_merge.py`.
- **Cost:** none.
