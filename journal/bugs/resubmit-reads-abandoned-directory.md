# `log resubmit` submitted an abandoned history's bytes

- Found by: the independent test of the operator's tools.
- Symptom: With `--accept-loss`, 20 of 40 sequence numbers got other batches.
- Cause: A batch was read from the first log that had its step, without comparing the digest.
- Fix: Digests are compared, and directories whose lineages or logs differ are refused.
- Test: `tests/client/test_batch_selection.py::test_resubmission_refuses_directories_of_two_histories`.
- Cost: None.
