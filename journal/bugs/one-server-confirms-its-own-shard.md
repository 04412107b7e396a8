# With shards, one defective server committed a wrong step

- **Found by** the independent record of requests.
- **Showed as** a log that did not replay, and a quarantine of the healthy server's workers, with two workers on each host.
- **Cause:** only the state's quorum counted hosts. Shards, sums and the rule that outvotes a worker counted workers, and both computations of a shard could be assigned to one host.
- **Fix:** each of them counts servers. The layout puts a shard's two sources on two servers, and adds a checker and a reducer where it cannot.
- **Test:** `tests/coordinator/test_shared_host_votes.py`.
- **Cost:** if most holders of a stage share a host, the others compute more shards.
