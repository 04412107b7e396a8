# `history carry-over` named the wrong rolled-back steps

- **Found by** the independent test of the operator's tools.
- **Showed as** no warning for ten rolled-back batches that were queued in the restored image. After a `rollback --retrain`, the command also named the retrained steps, and its advice discarded them.
- **Cause:** it listed the discarded steps up to the last common one, and compared no batches.
- **Fix:** it takes the batches that the abandoned history applied, rolled back and did not retrain, and names the steps whose updates from them the job's head has. The message lists each range.
- **Test:** `test_carry_over_names_the_rolled_back_steps_that_the_job_has`. The script passes in both cases.
- **Cost:** the summaries of the job's steps after the common one stay in memory. The index does not say whether a trimmed step was applied, so such a step is named in any case.
