# `history carry-over` repeated a retrained batch that 5548648 had carried over

- **Found by** the independent test of [the first producer's key](carry-over-omits-equal-renumbered-batch.md), which caused it.
- **Showed as** "Submitted 1 batches" in a repeat after an upgrade, for a batch that the abandoned history had skipped and then retrained.
- **Cause:** the comparison assumed that a job has the original of each of its `retrain-N` batches. Release 5548648 omitted a skipped original, and kept a free `retrain-N`.
- **Fix:** if the job's step N is no rollback, its `retrain-N` batches were carried over. Each matches the abandoned batch with its producer, sequence number and digest.
- **Tests:** `test_retrained_batch_that_an_earlier_release_carried_over_is_not_repeated` and the one after it. On real processes, the repeat then submitted no batch.
- **Cost:** one more read of a commit record for each retraining.
- **Open:** the batch is still repeated if the job has trimmed it or step N, since the batch index has one key for all retrainings, or if the job's step N is a rollback too. No fix was tried.
