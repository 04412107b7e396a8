# A restored coordinator never caught up

- **Found by** an audit on real processes, once. Its etcd member had exited, and its copy stayed old for 3 minutes.
- **Cause:** unproven for that run; the suspect is a read of the store that never returned. The simulator now forces that. The leader's `StoreContents` brought the copy up to date, but the coordinator never counted, because it had not read the store itself.
- **Fix:** a copy that has a working leader's position needs no read of its own. Neither catching up nor counting now depends on the coordinator's store client.
- **Test:** `test_restored_coordinator_counts_although_its_reads_of_the_store_never_return`.
- **Cost:** none.
