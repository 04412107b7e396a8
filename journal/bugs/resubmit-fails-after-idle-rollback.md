# `log resubmit` failed after a rollback of an idle job

- Found by: the independent test of backups.
- Symptom: None of 10 acknowledged batches reached the successor.
- Cause: The command passed on the producer of the rollback's empty batch, whose name the leader refuses.
- Fix: That producer and empty batches are left out.
- Test: `tests/client/test_batch_selection.py::test_successor_reaches_the_state_that_its_predecessor_would_have`.
- Cost: None.
