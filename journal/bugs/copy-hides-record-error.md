# A copy hid the write error of a disk that had no room for a step record

- **Found by** the independent test of the core's fixes.
- **Showed as** a healthy status in an idle job, although a holder's disk had room for a state of 60 kB but not for a step record of 2.7 MB. `safe-to-stop` and `drain` gave up another of the three holders, and the next step did not commit within 40 s (3 of 3 trials).
- **Cause:** the first fix of [a lasting write error](checkpoint-error-outlasts-copy.md) also cleared the step record's error if the copy had the head. A copy shows only that a state fits.
- **Fix:** that part was undone. No release had it.
- **Test:** `test_record_error_remains_after_a_copy_while_no_record_fits`.
