# A copy hides the write error of a disk that has no room for a step record (open)

- **Found by** the independent test of the core's fixes.
- **Showed as** a healthy status in an idle job, although a holder's disk had room for a state of 60 kB but not for a step record of 2.7 MB. `safe-to-stop` and `drain` gave up another of the three holders, and the next step did not commit within 40 s (3 of 3 trials).
- **Cause:** since [a copy ends write errors](checkpoint-error-outlasts-copy.md), `StateKeeper.adopt_copy` clears the step record's error if the copy has the head. A copy shows only that a state fits.
- **Fix:** not attempted. The error should end only when a write of the failed record's size succeeds, as [a coordinator's](batch-error-outlasts-full-disk.md) does.
- **Test:** `test_record_error_remains_after_a_copy_while_no_record_fits`, which is expected to fail.
