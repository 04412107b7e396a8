# A killed `tensorboard` command repeated points

- **Found by** the independent test of the operator's tools.
- **Showed as** 824 points for 800 steps.
- **Cause:** points reached the event file before the position that counts them.
- **Fix:** the position includes the event file's size. The next run truncates the file to it.
- **Test:** `test_killed_tensorboard_run_repeats_no_point`.
- **Cost:** each pass syncs both files.
