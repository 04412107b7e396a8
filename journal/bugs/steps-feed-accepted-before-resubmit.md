# `feed --steps` ran in a successor before `log resubmit`

- Found by: the independent test of backups.
- Symptom: 160 rows were trained twice, and the old queue could no longer be passed on.
- Cause: The check was part of opening the read logs, which `--steps` does not use.
- Fix: Every feed makes the check, and also waits for an interrupted `log resubmit`.
- Test: `tests/forecasting/test_feed_cluster.py::test_successor_of_a_weights_only_export_continues_a_feed_with_steps`.
- Cost: `--steps` leaves an empty file in the state directory.
