# A fleet on one host waited for hosts that it had left

- **Found by** the independent test of the fix that counts copies by host.
- **Showed as** no commit after one worker's crash despite a spare, and drains that never ended, after the upgrade of a job that had moved to one host.
- **Cause:** released and dead workers on other hosts still counted, so placement accepted only a server on a second host.
- **Fix:** until every stage has had two hosts, only workers that are present count. `low_redundancy` ignores released hosts.
- **Test:** `tests/simulation/test_shared_hosts.py::test_fleet_on_one_host_ignores_the_hosts_that_it_has_left`.
- **Cost:** while some stage has had only one host, the others can also fall back to one if too few hosts are live.
