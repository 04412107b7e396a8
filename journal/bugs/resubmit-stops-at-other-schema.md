# `log resubmit` could not pass a batch that the successor's schema rejects

- **Found by:** a lead from the independent tests, which was then shown on real processes.
- **Showed as:** `tensor names are [...], expected [...]` at each run, also with `--accept-loss`. The producers' sequence numbers never reached the old job's.
- **Cause:** only a damaged batch could be passed over.
- **Fix:** before any write, each batch that the successor lacks is validated against its current schema. A mismatch is refused with the steps and
  the remedy. With `--accept-loss`, the sequence number is inherited without the batch, and the loss is reported.
- **Test:** `test_batch_that_the_successors_schema_rejects_is_omitted_only_as_an_accepted_loss`.
- **Cost:** each batch is read once more.
- **Count of a repeat:** the independent test of the fix found that a repeat with `--accept-loss` counted the omitted batches as accepted. It no longer does
  (`test_repeated_resubmission_reports_a_batch_that_an_earlier_one_omitted`).
