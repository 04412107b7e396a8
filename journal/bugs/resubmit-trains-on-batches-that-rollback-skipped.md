# A successor trained on queued batches that a rollback had skipped

- Found by: the independent test of backups.
- Symptom: It trained on 869 of 1,000 skipped batches.
- Cause: Every queued batch counted, whatever the stored settings said about its step.
- Fix: `client/batch_selection.py` reads the stored rollback, the skips and the batches that remain to be retrained.
- Test: `tests/client/test_batch_selection.py::test_successor_reaches_the_state_that_its_predecessor_would_have`.
- Cost: None.
