# A cut link within a sharded stage made the step time grow exponentially

- **Found by** the independent test of the core.
- **Showed as** steps of 4.3, 13 and 37.6 s beside idle spares, with two holders and `computations_per_shard = 1`.
- **Cause:** each step committed only once it was overdue and both holders had all shards. The leader saw no fault, so that timeout became the step time, from which the next timeout is derived.
- **Fix:** a heartbeat reports a source of gradients that does not answer. An overdue step with such a report is no sample of the step time. A stage on two servers then gets a learner, and a holder that reported it retires first.
- **Test:** `test_cut_link_between_the_holders_of_a_sharded_stage`. The longest step on real processes was 4.7 s.
- **Cost:** an optional field in the heartbeat. Without a further server, each step still waits for the timeout.
