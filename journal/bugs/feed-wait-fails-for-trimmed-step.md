# `feed --wait` failed for a trimmed step

- Found by: the independent test of the operator's tools.
- Symptom: A repeated feed with no new row exited with 1.
- Cause: It read the record of the producer's last step.
- Fix: It waits only for a step after the head.
- Test: `tests/forecasting/test_feed_cluster.py::test_successor_of_a_weights_only_export_continues_a_feed_with_steps`.
- Cost: None.
