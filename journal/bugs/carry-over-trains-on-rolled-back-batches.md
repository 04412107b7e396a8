# `history carry-over` undid a rollback

- Found by: the independent test of the operator's tools.
- Symptom: Three discarded batches were trained on again, and 17 were applied twice.
- Cause: It had its own selection of batches, which did not follow rollbacks.
- Fix: Both commands use `client/batch_selection.py`, which also handles a rollback to before the common step.
- Test: `tests/client/test_batch_selection.py::test_carry_over_adds_each_batch_that_only_abandoned_histories_trained_on`.
- Cost: None.
