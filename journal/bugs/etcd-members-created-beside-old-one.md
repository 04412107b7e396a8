# Two etcd members that are created beside an old one exit (open)

- **Found by** the audit of shards.
- **Showed as** no etcd majority, after two members were emptied and started with `etcd-new.yaml` while the third kept running with its data.
- **Cause:** etcd itself ends a new member if a running peer reports that it was already bootstrapped.
- **Not fixed.** That check keeps members that have forgotten their votes and entries out of the old cluster, where they could elect a leader that lacks committed writes. No change was tried. The manual's procedure stops and empties all members, and the coordinators then rebuild the contents.
- **Test:** `test_two_etcd_members_are_created_beside_an_old_one`, an expected failure.
