# `history carry-over` repeated data that was fed again

- **Found by** the review of admitted limits.
- **Showed as** a batch that was trained on twice, if a producer without a cursor had sent it again under another sequence number or name. The command said so only afterwards, with exit code 0.
- **Cause:** two known origins that differ counted as two batches, [for the sake of a second epoch](carry-over-drops-equal-batches.md).
- **Fix:** equal bytes under another origin are refused before anything is submitted, like those without an origin. `--submit-unknown` decides. The notice is gone.
- **Rejected:** comparing cursors. That is done already for one producer, and the cursors of two producers are of unrelated sources.
- **Test:** `test_carry_over_refuses_data_that_was_fed_again_under_another_origin`.
- **Cost:** a carry-over between histories that trained on the same bytes on purpose needs the option. Other bytes with the same rows [stay undecidable](../undecidable-limits.md).
