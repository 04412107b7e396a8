# One Kafka partition without a leader blocked the others

- **Found by** an independent test of the feed's sources.
- **Showed as** a feed that waited, while 45 new rows of a healthy partition stayed unread. Retention could have deleted them.
- **Cause:** each pass first asked for the offsets of every partition.
- **Fix:** after the first pass, the others are read, and the outage is then reported as before.
- **Test:** `test_partition_without_a_leader_withholds_no_other` in `tests/feed/test_kafka.py`.
- **Cost:** none. A dead broker that the metadata still names as a leader blocks all partitions until the controller replaces it.
