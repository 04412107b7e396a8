# A returning etcd member stops a majority from old images

- **Found by:** the independent test of the fleet's fixes.
- **Showed as:** two coordinators and their etcd members were restored from old images, and continued after `history choose`. When the third
  member started with its own disk, as `status` advised, nothing was acknowledged until it was stopped again. No loss was seen.
- **Cause:** raft assumes that no majority forgets its log. The returning member has a higher term, so its answer to a heartbeat deposes the leader,
  in spite of `pre-vote`. Its last entry has a higher term too, so the others vote for it. It then sends entries below their commit index, which
  `handleAppendEntries` answers without appending, so nothing commits. In two of three runs with etcd 3.4.23 alone, both restored members named it
  as their leader, and their commit index stayed at 61. In the third, a restored member won the election.
- **Changed:** `status`, `history choose` and the manual say to replace that member instead of starting it. On real processes, `--replace-etcd` then gave
  a healthy job, both after a choice and after the return of the newer coordinator.
- **Not tried:** removing the member during `history choose`. It would not cover the return without a choice, and the coordinators do not
  control etcd's processes. Once the member leads, its removal cannot commit.
- **Fix:** etcd's unit runs `livestage coordinator --check-etcd` first. It refuses the start if a peer serves a linearizable read in a lower term than that of the member's last entry,
  which intact disks never allow. The stored current term would be no proof, since a candidate that crashed can be ahead of the leader. etcd has no command that prints either, so the check reads the write-ahead log.
- **Not covered:** a member that kept running behind a partition, or whose check ran before the others had a leader. Stopping it lets them continue.
  The check also passes if no election followed the images, since the restored members then elect a later term.
- **Cost:** the first version decoded every record before it asked a peer, 14 s of CPU for 60 MB of small entries, at each start. It now asks first, and decodes from the end: 0.3 s.
  A peer without a leader still delays a start by 2.5 s.
- **Test:** `test_member_is_refused_beside_a_majority_from_old_images`.
