# Batches that were never accepted filled the queue

- **Found by** the independent test of coordinators.
- **Showed as** `BackpressureError` on an empty queue, after 72 producers had timed out without a majority and the leader had restarted.
- **Cause:** the limit of 512 MiB counted every pending file. Those of earlier terms are deleted only when their steps commit, which the limit prevented.
- **Fix:** the limit counts the batches that the store or the current term lists. Deleting the others at once was rejected: a request for a batch names no term, so a coordinator cannot tell that a newer leader does not count that copy.
- **Test:** `test_queue_after_unaccepted_batches`.
- **Cost:** each term that commits nothing can leave up to 512 MiB, until the same steps commit.
