# A successor's feed without its read log repeated rows

- Found by: the independent test of clients.
- Symptom: With another `--rows-per-batch`, 160 of 800 rows were trained twice.
- Cause: The predecessor's read log was replayed with its batch size up to the successor's sequence number.
- Fix: `log resubmit` stores each producer's last number in each predecessor. The replay ends there, and the cluster compares the regenerated rest.
- Test: `tests/feed/test_feed.py::test_successor_whose_read_log_is_lost_regenerates_its_own_batches`.
- Cost: `GET /v1/producer` confirms the term twice.
