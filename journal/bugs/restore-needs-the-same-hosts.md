# A backup could not be restored on other coordinator hosts

- **Found by:** an independent test of the operator's tools.
- **Showed as:** "a restore needs every coordinator" after the loss of the coordinators' site, while `change-coordinators` found no leader.
- **Cause:** only a change of a running job wrote the coordinators into the files of workers, clients and etcd.
- **Fix:** `init --for-restore` accepts any coordinators, writes all files as for a new cluster, and withdraws the previous hosts' keys. It refuses while a job with batches has a leader.
  `init --update` cannot do that by itself, since it cannot tell lost disks from a stopped or unreachable job.
- **Test:** `test_restore_on_coordinators_with_other_addresses` in `tests/provisioning/test_coordinator_change.py`.
- **Cost:** an option.
