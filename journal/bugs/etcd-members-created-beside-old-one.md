# Two etcd members that are created beside an old one exit

- **Found by** the audit of shards.
- **Showed as** no etcd majority, after two members were emptied and started with `etcd-new.yaml` while the third kept running with its data.
- **Cause:** etcd itself ends a new member if a running peer reports that it was already bootstrapped.
- **Not fixed.** That check keeps members that have forgotten their votes and entries out of the old cluster, where they could elect a leader that lacks committed writes. The manual's procedure stops and empties all members, and the coordinators then rebuild the contents.
- **Tried** on etcd 3.4.23, with 20 writes in the old cluster:

  | The two members start with | Result |
  |---|---|
  | `etcd-new.yaml`, and the check fails to reach the paused old member | All three run as one cluster. Linearizable reads give revision 1 on the new members and 21 on the old one, which is worse than the exit |
  | `etcd-join.yaml` | Both panic with `tocommit(28) is out of range` |
  | A new `initial-cluster-token` | They form a majority and ignore the old member |

- **Why no file can fix it:** only the last is safe. But an emptied member has the same disk and files as at the job's first start, where it must use the third member's token. So a new token needs a step by the operator on each host, as emptying the third member does.
- **Outcome:** open, but nothing is lost, and `status` names the remedy. It is no limit: the coordinators have the contents, so a command could give all members a new token. `test_new_cluster_follows_two_members_that_were_created_beside_an_old_one` tests the remedy.
