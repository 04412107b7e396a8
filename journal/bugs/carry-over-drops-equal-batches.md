# `history carry-over` dropped batches whose bytes another producer had submitted

- **Found by** the independent test of the operator's tools.
- **Showed as** "Submitted 0 batches" and exit code 0, although the job lacked all 10 batches of producer `epoch-2`. Producer `epoch-3` had fed the same file.
- **Cause:** the two histories' batches were compared by digest alone.
- **Fix:** they are compared by digest and producer. A retrained batch also matches its original, and a carried-over one any producer's. The batch index stores a key of the producer.
- **Wrong first:** the allowed matches depended on each batch's step, and a repeat then submitted a batch twice in seed 702 of the random test.
- **Tests:** `test_carry_over_submits_batches_whose_bytes_another_producer_has_submitted` and `test_interruption_and_repeat_do_not_change_a_carry_over_of_equal_batches`.
- **Cost:** rows that were fed again under another producer's name are trained on twice, as they would be within one history.
- **Later:** a `carried-over` step [now names its first producer](carry-over-omits-equal-renumbered-batch.md).
