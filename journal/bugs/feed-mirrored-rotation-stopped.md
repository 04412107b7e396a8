# A mirrored rotation stopped the feed

- **Found by:** The independent tests of the feed and the clients.
- **Symptom:** `--follow` exited when `rsync` or logrotate's `renamecopy` gave `a.csv` its next rows before `a.csv.1` appeared. With `extension .csv`, a mirror's second rotation gave "a.2.csv starts with the 50 rows of the removed a.1.csv".
- **Cause:** The first looks like an overwritten file until the copy arrives. In the second, neither the inode nor the stem related the two names.
- **Fix:** A followed directory waits up to 60 s for the copy if the name has a new inode and other first rows. A higher number relates a file to a displaced one if the current file is known or the earlier name is in use again.
- **Test:** The tests of mirrors and of following in `tests/feed/test_rotated_names.py`.
- **Cost:** No file is read during the wait, and a replaced file is refused 60 s later. A longer transfer still stops the feed, which continues when it is run again.
