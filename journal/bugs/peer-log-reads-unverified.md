# A leader served steps of another history from a peer, and downloaded too much

All three came with the [reads of a peer's log](full-leader-disk.md). No release had them. The independent test of that change found the traffic, and its review the others.

| Showed as | Cause | Fix |
|---|---|---|
| In the simulator, a refilling leader returned step 1 of another history | A peer compares its log with the store only if it reaches the store's records, or when its refill begins. Until then, its witness vouched for a restored log | The leader first downloads the peer's last record, and compares it with a hash that it knows. That covers the earlier steps, until the peer restarts |
| One loss curve made the leader receive 937 MB for a log of 58 MB, and one repeated batch 154 MB | Each read of records downloaded 8 MiB of entries | The request has a record count, and the peer omits the batches. The same script measured 9 MB for each, with the job's other traffic. The curve took 1.2 s instead of 11 |
| By the code, searches for repeated batches could occupy all four downloads | A search outlived its request, and each retry started another | Requests for one batch share a search, which ends 10 s after the last of them |

- A rollback cannot cause a wrong answer: it appends a step, and removes none.
- **Rejected:** ending a search with its request would never answer one that takes over 5 s. A new `ObjectKind` is undecodable for release 5548648, so the count is in the
  request's `digest`, which that release ignores. Its peers still send the batches.
- **Tests:** `test_short_peer_log_of_another_history_is_not_read` and the three after it, in `tests/coordinator/test_peer_log_reads.py`.
- **Cost:** one more round trip for a read past the verified step. A peer whose log ends before the leader's recent records, about 512 at most, is not read.
