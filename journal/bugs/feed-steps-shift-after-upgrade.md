# `--steps` repeated or skipped rows after an upgrade

- **Found by** the independent test of the feed's fixes.
- **Showed as** a repeated row, or a jump from row 39 to 60, in files that the new version reads differently.
- **Cause:** the last batch is not compared after an update, and the automatic revision of an upgrade counted as one.
- **Fix:** a revision that keeps the code and the options of the last one before the upgrade counts as that one.
- **Test:** `test_last_batch_is_compared_after_the_revision_of_an_upgrade`.
- **Cost:** a run on a file that an earlier release misread is refused, and needs a new `--producer`.
