# A very long queue slows the coordinators (open)

- **Found by** an independent test, as a lead: with 15,000 to 25,000 queued batches, a coordinator was silent for tens of seconds. The default `max_pending_batches` is 1024.
- **One further run**, on an overloaded host, did not reproduce that silence. It reached 22,325 batches in one term. Acceptance fell from 180 batches a second at 6,000 to 30, and one status request exceeded its 3 s. After a kill of the leader, 30 steps took 11 s.
- **Likely cause,** from the code and not profiled: each transaction copies, hashes and decodes the whole copy of the store, which has one key for each queued batch.
- **Not fixed:** that needs an incremental state and another checksum, which is a stored format.
