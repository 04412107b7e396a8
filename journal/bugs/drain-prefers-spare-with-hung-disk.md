# A drain got the spare whose disk was hung

- **Found by** the independent test of the core.
- **Showed as** a drain that missed its deadline of 8 s beside a healthy spare, after `--dry-run` had accepted it.
- **Cause:** `status` reported the hung disk, but placement read only disk errors. It preferred that spare, which had the stage's files.
- **Fix:** for spares and learners, placement, the drain's forecast and the order of copies treat a hung disk as a disk error.
- **Test:** `test_drain_does_not_count_on_a_spare_with_a_hung_disk`.
- **Cost:** none. Such a spare is still used if no other exists.
