# A learner's backfill waited for a trimmed commit record

- **Found by** a review of trims. It was reproduced only in a unit test.
- **Showed as** a backfill that neither ended nor started again.
- **Cause:** it waited without a timeout for the commit records of the downloaded checkpoint. A trim can delete them once the source has a newer checkpoint.
- **Fix:** the attempt fails if a coordinator reports that the missing record is trimmed, and the next one downloads the current checkpoint.
- **Test:** `test_backfill_downloads_another_checkpoint_after_a_trim`.
- **Cost:** none.
