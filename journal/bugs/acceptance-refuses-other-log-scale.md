# The acceptance test refused a forecaster's snapshot with another scale

- **Found by** the full test suite.
- **Showed as** a refusal of `cluster up` with an initial snapshot, which named `embedding.is_log_scale`.
- **Cause:** the unsplit model got the snapshot's buffers. The stages replace the forecaster's buffers with those of the job's options at the first update, so the two differed.
- **Fix:** the unsplit forecaster gets only the snapshot's parameters, and keeps the buffers of its options.
- **Test:** `test_cluster_up_starts_from_an_initial_snapshot`.
- **Cost:** none.
