# `history carry-over` repeated a retrained batch that 5548648 had carried over

- **Found by** the independent test of [the first producer's key](carry-over-omits-equal-renumbered-batch.md), which caused it.
- **Showed as** "Submitted 1 batches" in a repeat after an upgrade, for a batch that the abandoned history had skipped and then retrained.
- **Cause:** the comparison assumed that a job has the original of each of its `retrain-N` batches. Release 5548648 omitted a skipped original, and kept a free `retrain-N`.
- **Fix:** if the job's step N is no rollback, its `retrain-N` batches were carried over. Each matches the abandoned batch with its producer, sequence number and digest.
- **Tests:** `test_retrained_batch_that_an_earlier_release_carried_over_is_not_repeated` and the one after it. On real processes, the repeat then submitted no batch.
- **Cost:** one more read of a commit record for each retraining.
- **Second fix,** for a job that has trimmed the batch or step N, or whose step N is a rollback too: a retraining of the job's own has an earlier step with its bytes.
  If the logs and the index show that no earlier step has them, it was carried over. The command names these matches, since they compare no first producer.
  Tests: the trimmed cases of the first test, and `test_carried_retraining_is_not_repeated_beside_an_own_rollback_of_that_step`.
  On real processes, after a carry-over by 5548648, an upgrade and a trim, the repeat submitted no batch instead of one.
  Cost: one pass over the common steps, only for an unmatched retrained batch with such a counterpart.
- **Open:** an earlier step has the same bytes, or is in no log or index. The two cases of `test_trimmed_retraining_that_equals_an_earlier_step_matches_only_if_carried_over`
  have the same digests and producer keys in every index row, and the same abandoned directory. They differ in the version that the trimmed rollback restored, which only enters hashes.
  One needs a submission and the other none, so no rule serves both. The command submits the batch and names its step; before, it named none.
- **Third fix,** for a job whose log still has its own rollback at step N, and the steps that this discarded: every release retrains only those steps.
  A `retrain-N` batch that equals none of them was carried over: `test_retraining_whose_own_rollback_discarded_no_equal_batch_was_carried_over`. It was not run on real processes.
  Cost: one read of the discarded steps' summaries for each retraining.
