# `log resubmit` stopped at numbers that the old job had inherited

- Found by: the independent test of the operator's tools.
- Symptom: Ten acknowledged batches never reached the third job.
- Cause: Only the number before each producer's first batch was inherited.
- Fix: Every gap in a producer's numbers is filled.
- Test: `tests/client/test_batch_selection.py::test_successor_reaches_the_state_that_its_predecessor_would_have`.
- Cost: None.
