# A successor with another optimizer class lost the queue

- Found by: the independent test of backups.
- Symptom: 10 of 10 acknowledged batches were lost, and 160 rows were trained twice.
- Cause: Such a job starts from a weights-only export, which `log resubmit` and the feed did not recognize.
- Fix: `log resubmit` compares the full-state export's weights with the job's initial snapshot. The manifest marks a weights-only export, and the feed then refuses a producer that its state directory has from another job.
- Test: `tests/forecasting/test_feed_cluster.py::test_successor_of_a_weights_only_export_continues_a_feed_with_steps`.
- Cost: The manifest has the optional field `initial_snapshot_step`. The command downloads the initial snapshot.
