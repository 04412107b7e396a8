# `history carry-over` mixed the directories of two histories

- Found by: the independent test of the operator's tools.
- Symptom: It reported success, and 20 of 50 acknowledged batches were missing.
- Cause: It took one copy of the store, and each step from the first log that had it.
- Fix: The directories are grouped by their lineage, and each history is carried over.
- Test: `tests/client/test_batch_selection.py::test_carry_over_adds_each_batch_that_only_abandoned_histories_trained_on`.
- Cost: None.
