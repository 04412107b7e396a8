# A very long queue slowed the coordinators

- **Found by** an independent test, as a lead: with 15,000 to 25,000 queued batches, a coordinator was silent for tens of seconds. The default `max_pending_batches` is 1024.
- **One further run**, on an overloaded host, did not reproduce that silence. It reached 22,325 batches in one term. Acceptance fell from 180 batches a second at 6,000 to 30, and one status request exceeded its 3 s. After a kill of the leader, 30 steps took 11 s.
- **Cause:** each transaction hashed and decoded the whole copy of the store, which has one key for each queued batch, and each tick checked every batch. A coordinator
  whose disk lagged also scanned all unwritten batches for each write.
- **Fix:** the checksum combines the entries' digests by XOR, the copy decodes only the batches that a transaction adds, a tick checks at most 1,024 from the first missing one,
  and the unwritten ones are sorted. A released store's checksum is still accepted.
- **Measured** once each, with three coordinators, etcd, 48 producers and disks in memory:

  | | Batches accepted a second | Cores with the full queue: the leader, a follower |
  |---|---|---|
  | Before | 360 at first, 72 at 12,000 | 0.78, 0.22 at 12,759 |
  | After | 594, 645 and 614, up to 18,600 | 0.11, 0.08 at 20,047 |

- **Still linear:** a transaction copies the dictionary of values and compares it for the disk, and an election reads the whole store. The silence itself was never reproduced.
- **Test:** `test_work_of_a_commit_is_independent_of_the_queue`.
