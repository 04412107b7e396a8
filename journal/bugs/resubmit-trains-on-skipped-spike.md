# A successor trained on a skipped spike

- Found by: the independent test of backups.
- Symptom: The loss rose from 6.5 to 3e11.
- Cause: The command asked whether a step was skipped, and not whether it had an update.
- Fix: A committed batch counts only if the head's state includes its update.
- Test: `tests/client/test_batch_selection.py::test_successor_reaches_the_state_that_its_predecessor_would_have`.
- Cost: None.
