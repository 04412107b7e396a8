# `log copy` failed on a leader that had lost all other nodes

- **Found by** the review of status confirmations.
- **Showed as** `UnavailableError`, where `5548648` copied the log.
- **Cause:** the copy read the status, which now needs a majority or a stage.
- **Fix:** without a status it copies the leader's log, and warns that nothing confirms its end.
- **Cost:** the copy starts after the timeout of the status.
- **Test:** `test_log_copy_from_leader_without_majority_or_holders`.
