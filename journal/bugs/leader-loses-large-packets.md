# A leading coordinator that loses its large packets keeps its term

- **Found by** the independent test of the core, with a filter for packets over 1,400 bytes on the leader's host, and etcd's leader on another host.
- **Shows as** no commit for all 60 s of the fault, in either direction. No data is lost. Commits resumed within 2 s of killing that coordinator, and the same filter on a follower caused no gap.
  `status` blames etcd or the feed, or gets no answer.
- **Cause:** lease renewals, heartbeats and the client's poll of `/v1/leader` are small, and still arrive. A client reports an unreachable leader only if that poll fails, and no rule of the handover counts stalled uploads.
- **No fix was attempted.** A client could also report timeouts of its submissions. But a slow link or a wait for a witness gives the same timeouts, so healthy leaders could be replaced every 30 s.
  That rule needs sweeps and fault runs, for which no time was left.
- **Later fix:** the liveness checks fill a packet; see [progress-clocks.md](../progress-clocks.md).
- **Tests:** `test_leader_loses_its_large_packets`, `test_leader_that_loses_its_large_packets_is_replaced`.
