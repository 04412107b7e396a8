# A restore of every coordinator dropped the last acknowledgements

- **Found by** the review of admitted limits, and reproduced by the independent test of coordinators.
- **Showed as** last sequence 10 instead of 20, with no conflict.
- **Cause:** a transaction that every coordinator had took effect without a witness. Workers got one up to a second later.
- **Fix:** a batch, a commit or a command also waits for a worker's witness. A starting coordinator that has not heard every worker always waits 2.5 s for the rest.
- **Test:** `test_workers_witness_the_last_acknowledgement`.
- **Cost:** one round trip to a worker and one sync on it for each such transaction. The wait first had a timeout of 1 s, which [was a bug too](late-witness-not-awaited.md). With three coordinators on one host at a load average of 37 to 54, the median acknowledgement of 150 batches took 12.9, 12.0 and 27.0 ms before and 18.7, 32.1 and 30.5 ms after, in alternating runs that also differ in other changes.
- **Open, with no possible fix:** P5 accepts batches while all workers are down, or fail every write. A worker that is paused or cut off from all coordinators sends as little as a dead one. If every coordinator is then restored, all disks equal those of a run in which the batch was never sent, so no rule can tell the two apart. Only the producer can: its next sequence number is refused. Refusing such batches would break P5, and `revoke` without workers. See `test_batch_that_was_accepted_without_workers_is_missed_after_a_restore`.
