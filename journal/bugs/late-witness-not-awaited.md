# An acknowledgement did not wait for a slow worker's witness

- **Found by** the review of admitted limits.
- **Showed as** a batch that vanished with no conflict when every coordinator was restored, although workers were alive. Their `fsync` had hung for 8 s.
- **Cause:** [the wait for a witness](unwitnessed-acknowledgements.md) ended after 1 s. A leader that heard no worker did not wait, although its peers heard some. Neither did a term's first write, after which the new leader answers repeated requests.
- **Fix:** every write waits until a worker has witnessed the last acknowledged transaction. The wait has no timeout. It ends without a witness only if no peer hears more workers than the leader, and each worker that the leader hears has reported that its write failed.
- **Test:** `test_live_workers_witness_an_acknowledgement_however_late`. `test_batch_is_accepted_although_no_worker_stores_a_witness` dropped the messages to live workers, and so required this bug. It now makes their writes fail. On real processes, the batch was acknowledged after 1.05 s and lost before the fix, and after 8.03 s with a conflict afterwards. With `fsync` failing on every worker, it was accepted after 0.17 s.
- **Cost:** while the disks of all live workers hang, nothing is acknowledged, and after 10.5 s no coordinator leads. `status` then names those workers. A worker of an earlier release reports no failed write, so its full disk counts as a hung one. An election can take one more round trip to a worker. The heartbeat has one more field.
