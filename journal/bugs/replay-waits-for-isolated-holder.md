# A replay keeps waiting for a holder that no worker reaches (open)

- **Found by** the independent test of recovery. It is no regression.
- **Showed as** an outage of 35.6 s at 4 Mbps, after one of two holders lost its links to the workers but not to the leader. The spare was a former holder.
- **Cause:** `RangeReader` avoids a source for 3 s after a timeout, while that source's timeout doubles to 8 s. It then gets a range of the next step record, and the replay, which is in order, waits for the whole timeout.
- **Failed attempt:** while a read had a source that had not timed out, a source that had got only a probe: a duplicate request of 4 KiB whose payload was discarded. Any answer ended that state.
  On real processes on an overloaded host, the outage was 29.7 and 29.6 s. In the second run, 4 s were detection and 19 s the replay of 16 records of 1 s each. 120 new seeds passed.
  But `test_survivor_with_a_slow_link_serves_many_sharded_neighbors` (seed 3520423) did not regain its nine holders within 120 s, and passes without the change. The cause of that was not found, so the change was dropped.
- **Test:** `test_no_range_waits_for_a_source_that_timed_out`, expected to fail.
