# `history carry-over` took a renumbered batch for any producer's equal batch

- **Found by** the author of the [comparison by producer](carry-over-drops-equal-batches.md), who left it open.
- **Showed as** "Submitted 0 batches" and exit code 0 for the second of two abandoned histories, whose producers had submitted the same bytes.
- **Cause:** the producer `carried-over` did not say whose batch it was.
- **Fix:** the name is `carried-over-KEY`, with the first producer's key from the batch index. It is stored with the batch, and survives trims and further carry-overs.
  A retrained batch gets the key of a rolled-back batch with its bytes.
- **The same mistake elsewhere:** with only two histories, retrained batches of `a` and `b` both matched the job's two batches of `a`, or one of `a` and its retraining.
  A rolled-back batch now allows one match, and the job's retrained batches count only for originals from common steps.
- **Wrong first:** limits that the choice of the name did not share made each repeat submit a batch again (seed 29). Originals before the last common step were missed (seed 1582).
- **Rejected, unbuilt:** keeping the name, with the first producers in the store. That needs a second transaction for each batch, and a table that no trim bounds.
- **Tests:** `test_carry_over_submits_a_batch_that_equals_a_renumbered_one_of_another_history` and the two after it. The file's random tests of carry-over passed once with 20 times their seeds.
  On real processes, the job got both batches instead of one, and a repeat submitted none.
- **Cost:** a program that looks for the producer `carried-over` must compare the prefix. Each renumbered producer takes one more of a job's 4,096 producers.
- **Open:** steps that release 5548648 renumbered. If the numbers of `a` and `b` were both taken, it made the same requests for a batch of either, so the job's state is the same.
  A history with that batch of `b` then needs one submission in the first case and none in the second: `test_carry_over_submits_a_batch_that_equals_one_that_an_earlier_release_renumbered`.
- **Later:** that omission was silent, with "The job now has every batch". The command now names each step that it matched without a first producer, and omits that sentence:
  `test_carry_over_names_the_steps_that_match_a_batch_without_a_first_producer`. The exit code stays 0, since a repeat after an upgrade gives the same matches, and those are right.
