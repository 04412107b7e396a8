# False failovers kept saturated links overloaded

- **Found by** the review of admitted limits.
- **Showed as** steps of 7 to 69 s where 4 to 6 s would do, without a fault.
- **Cause:** each change of source repeats queued payloads, and four rules made such changes. The leader's timeout was the median gap in heartbeats, which a holder with
  two subscribers exceeds. The first step had no allowance for silence. A new replica order moved subscribers within a step. A worker's deadline ignored the queue.
- **Fix:** a gap of over 0.5 s that recurs counts three times, up to 5 s, and is remembered for 20 times its length, up to 60 s. The first step allows 3 s of silence.
  A subscriber whose answers were queued for over 0.5 s keeps a usable source until the next step, and extends its first deadline by three times that delay, up to 5 s.
- **Tried:** a fixed 6 s at the leader alone left steps of 11 s with mixed batch sizes. Without the first step's allowance, and with the longest gap as the timeout, 5 of 8 runs with equal batches and one shard on three holders had steps of twice the usual time.

The longest step from 30 to 120 s in the simulator, for four seeds:

| A stream takes | Before, s | After, s |
|---|---|---|
| 1.5 s, with mixed batch sizes | 11.0, 9.0, 11.0, 8.9 | 3.8, 8.9, 3.8, 3.8 |
| 1.5 s | 9.9, 14.2, 8.9, 3.7 | 3.6, 3.8, 3.8, 3.7 |
| 2.6 s | 24.3, 24.1, 18.8, 69.0 | 6.3, 6.0, 6.0, 5.9 |
| 1.3 s for each of two shards | 18.4, 3.7, 3.4, 15.4 | 3.4 in all |

One run each on nine real workers with 8 Mbps and streams of 1.5 s, on an overloaded host: 11 steps and 54 changes of source in 100 s before, and 14 steps and 28 changes after,
none of them after step 5.

- **Tests:** `test_streams_that_saturate_the_links` and `test_first_step_on_saturated_links_replaces_no_holder`.
- **Cost:** on saturated links, a crash or a lost message is noticed up to 5 s later. A crash in a job's first step is noticed 2 s later.
- **Open:** the changes in the first steps, before a worker has measured the queue. The simulator does not show them.
