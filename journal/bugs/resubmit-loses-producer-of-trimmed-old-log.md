# `log resubmit` lost a producer of a trimmed log of version 0.1

- Found by: the independent test of backups.
- Symptom: It exited with 0, and the producer's last sequence was 0 instead of 10.
- Cause: Without a copy of the store, the producers came from the remaining log alone.
- Fix: The command refuses unless the last sequence numbers add up to the head. Starting the old job once writes the copy.
- Test: `tests/client/test_batch_selection.py::test_trimmed_log_without_a_copy_must_account_for_every_step`.
- Cost: None.
