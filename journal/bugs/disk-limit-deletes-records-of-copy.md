# Holders deleted the step records that a copy needed

- **Found by** the independent test of workers.
- **Showed as** four copies and a missed deadline of 120 s, with `max_disk_mb` near its minimum.
- **Cause:** the learner asked for step records only after its copy, and the holders had space for fewer steps than a copy takes.
- **Fix:** a learner with such a limit, or whose first copy was in vain, downloads the records during the copy. They stay in memory, since its disk has the same limit.
- **Test:** `test_drain_with_a_low_disk_limit`.
- **Cost:** up to one state of memory on that learner.
