# A trim that failed on a disk error blocked rollbacks to earlier steps

- **Found by:** an independent test of trims. It was a known issue.
- **Showed as:** "the log was trimmed up to step 3" for a whole log.
- **Cause:** the leader stores `base_step` before the coordinator renames the snapshot, and nothing lowered it.
- **Fix:** a coordinator whose upload still has its name after the error withdraws its request. The leader restores the previous step, unless it has granted another request that relies on the new one.
  It knows that only within its term, so after a crash or an election in between, the trim stays decided, and repeating it completes it.
- **Tests:** `test_rollback_passes_the_step_of_a_failed_trim` in `tests/operations/test_trim_errors.py`, and `test_withdrawal_keeps_the_base_step_that_another_trim_relies_on` in `tests/coordinator/test_trim_requests.py`.
- **Cost:** a field of `TrimRequest`.
