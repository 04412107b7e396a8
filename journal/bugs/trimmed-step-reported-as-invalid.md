# A trimmed step was reported as invalid input

- **Found by** the review of admitted limits.
- **Showed as** `InvalidInputError` from `wait_for_commit` of a committed step, and from the repeat of an accepted batch, once the step was trimmed.
- **Cause:** both read the step's commit record.
- **Fix:** the leader finds the producer's first batch in the log, counts its rows in the batch index backward from there, and compares the digest.
  `wait_for_commit` returns a `TrimmedCommit`, whose unknown fields raise. Defaults were rejected: `is_update_applied = False` would be a wrong answer.
- **Tests:** `test_repeat_of_a_trimmed_batch_gets_its_step_or_a_conflict`, and on real processes `test_trimmed_log_verifies_replays_and_reaches_an_empty_coordinator`.
- **Cost:** such a repeat reads the index back to its step. The return type of `wait_for_commit` is a union.
- **Open:** a leader whose index lacks the step [has no digest](answers-that-need-deleted-records.md), and all `retrain-N` producers share one key. Asking a peer's index would help after a new disk, and was not built.
