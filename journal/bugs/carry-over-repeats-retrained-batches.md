# `history carry-over` repeated batches that one of two abandoned histories had retrained

- **Found by** the independent test of the [comparison by producer](carry-over-drops-equal-batches.md), which caused it. No release had it.
- **Showed as** batches 6 to 10 applied twice, with exit code 0. Two abandoned histories had acknowledged them, and the first had run `rollback --retrain 6-10`.
- **Cause:** the first history's batches were submitted as `retrain-11`, without their originals. The comparison assumes that the job's log has the original
  of each retrained batch, so the second history's originals matched nothing.
- **Fix:** a retrained batch is submitted as `carried-over`, which matches any producer. The command also names the steps that it submits although the job
  has their bytes under another producer.
- **Rejected:** matching every `retrain-STEP` with any producer would omit a new epoch after the job has retrained an earlier one. Undoing the comparison by producer
  would restore a silent loss that needs only two histories.
- **Tests:** `test_carry_over_submits_a_retrained_batch_of_two_histories_once`, `test_carry_over_submits_the_common_batches_of_abandoned_histories_once` and
  `test_carry_over_names_the_submitted_steps_that_equal_batches_of_another_producer`.
- **Cost:** one more request for each retrained batch. The open bug that a `carried-over` step stands for an equal batch of a further history now includes those batches.
