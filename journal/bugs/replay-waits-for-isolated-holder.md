# A replay kept waiting for a holder that no worker reaches

- **Found by** the independent test of recovery. It is no regression.
- **Showed as** an outage of 35.6 s at 4 Mbps, after one of two holders lost its links to the workers but not to the leader. The spare was a former holder.
- **Cause:** `RangeReader` avoided a source for 3 s after a timeout, while that source's timeout doubles to 8 s. It then got a range of the next step record, and the replay, which is in order, waited for the whole timeout.
- **Failed attempt:** a source that had timed out got only a duplicate request of 4 KiB, until it answered one in time. Seed 3520423 then did not regain its nine holders within 120 s.
  There, the timeouts come from saturated links, so working sources were excluded, and seven learners' probes added to the load.
- **Fix:** while a read has another source, one that has sent nothing since its timeout gets only a probe of one byte each second, outside its window. Any response ends that, also a late one. A congested source is therefore treated as before.
- **Tests:** `test_no_range_waits_for_a_source_that_timed_out` and `test_survivor_with_a_slow_link_serves_many_sharded_neighbors`.
- **Cost:** a source whose link returns is read again after a probe, up to 1 s and a round trip later.
