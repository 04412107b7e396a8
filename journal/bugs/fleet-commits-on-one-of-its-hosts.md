# A fleet on several hosts committed on one

- **Found by** the review of admitted limits.
- **Showed as** commits whose two votes came from one host, while the other hosts' workers had not registered, or were too few to give every stage two hosts.
  The loss of that host then lost the stage, and the arrival of the others stalled a running job for a whole copy.
- **Cause:** hosts counted only if the registered workers could give every stage two. That test cannot tell a trial on one machine from a real fleet that is incomplete.
- **Fix:** hosts count as soon as the coordinators, the fleet file or the registered workers show a second one. `init` writes `remote_workers` for coordinators that share a host,
  since they have no address of a worker that has not registered. Splits use the same rule, and `status` names the missing hosts.
- **Rejected:** an option that allows one host. `cluster up` could set it, but each released fleet file for one machine would have stopped training.
- **Kept:** on a machine that has all coordinators and the whole fleet file, a silent or released worker elsewhere does not count until every stage has had two hosts.
  Otherwise the [two](one-host-fleet-changes-address.md) [earlier](one-host-fleet-waits-for-absent-hosts.md) stalls return.
  `localhost` is no second host, since a worker that joins `cluster up` has that address.
- **Tests:** `test_fleet_with_several_hosts_never_commits_on_one`, `test_coordinators_on_one_host_know_the_workers_of_other_hosts`.
- **Cost:** such a fleet waits until it has enough hosts. Revoking the other hosts' workers no longer lets it train on the last one, unless the coordinators are there too.
  The [stall at a second host's join](one-host-stage-commits-during-copy.md) remains only for a job that began on one machine.
