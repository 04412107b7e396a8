# `history carry-over` renumbered all batches after a skipped step

- Found by: the independent test of the coordinators.
- Symptom: The producer's last sequence stayed at 14 of 30, and it submitted 15 batches twice.
- Cause: Nothing advanced a producer over a batch that is not submitted.
- Fix: The command advances it as `log resubmit` does.
- Test: `tests/client/test_batch_selection.py::test_carry_over_adds_each_batch_that_only_abandoned_histories_trained_on`.
- Cost: The leader must have this version.
