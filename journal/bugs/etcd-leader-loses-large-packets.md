# Commits stop if etcd's leader loses only its large packets

- **Found by:** an independent test on real processes, in one run.
- **Showed as:** with one network namespace a host, the leading coordinator's host lost its packets of over 1,000 bytes. One run each:

  | That host's etcd member | Lost packets | Longest time without a commit |
  |---|---|---|
  | Follower | Outgoing | 3.8 s |
  | Follower | Incoming | 3.2 s |
  | Leader | Outgoing | All 50 s of the run |

- **Cause:** etcd elects no other leader. Its heartbeats are small and still arrive, while its entries do not, so no write completes.
  No coordinator can take over without a write.
- **Tried:** `maintenance/transfer-leadership`, sent from the leader's own host, had no answer in 15 s and no effect. Raft transfers the term only
  to a member that has the whole log. Removing the member needs a write too. Killing it resumed commits in about 4 s, but coordinators
  do not control etcd's processes.
- **Fix:** etcd's unit enables the kernel's probing of the path MTU; see [progress-clocks.md](../progress-clocks.md).
- **Test:** `test_host_of_the_etcd_leader_loses_its_large_packets`.
