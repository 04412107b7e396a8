# A learner's write error outlasted its cause

- **Found by:** the simulator, seed 2560460.
- **Showed as:** two learners of a stage with one holder had full disks for a few seconds. Afterwards both copied at half the rate, and were
  deferred just before the end in favor of a third. Nothing committed for over 30 s.
- **Cause:** the worker cleared a copy's write error only when it published a copy. The leader counts no activity of a learner with a disk
  error, and does not choose it as the one that the holder serves first.
- **Fix:** the error ends once a copy has written more than any failed one. Ending it at the first written chunk would make a nearly full disk
  look healthy during most of each attempt.
- **Test:** `tests/simulation/test_copy_write_errors.py`. Without the fix, commits resume after 38.1 s.
- **Cost:** none known. After a failure late in a copy, the error lasts for most of the next one, as before.
