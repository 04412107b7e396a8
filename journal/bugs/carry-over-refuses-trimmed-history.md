# `history carry-over` passed on nothing from a trimmed log

- Found by: the independent test of the operator's tools.
- Symptom: None of 2,264 intact batches was submitted.
- Cause: The search for the common step raised at the first trimmed record.
- Fix: It submits what the directories have, reports the rest, and exits with 1.
- Test: `tests/client/test_batch_selection.py::test_carry_over_submits_the_rest_of_a_trimmed_log_and_reports_the_loss`.
- Cost: None.
