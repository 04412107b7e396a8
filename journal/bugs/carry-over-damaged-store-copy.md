# `history carry-over` omitted the batches behind a damaged copy of the store

- Found by: the independent test of the coordinators.
- Symptom: It reported success, and 20 of 20 acknowledged batches were missing.
- Cause: The head came from the copy alone, and its damage was ignored.
- Fix: The log counts beyond the copy's head. Damage that can hide queued batches is refused.
- Test: `tests/client/test_batch_selection.py::test_carry_over_reads_the_log_of_a_directory_with_a_damaged_copy`.
- Cost: None.
