# A fleet on one machine with a DNS name never committed

- **Found by** an independent test of [the rule for several hosts](fleet-commits-on-one-of-its-hosts.md). No release had the bug.
- **Showed as** "Starting: waiting for two holders of stage 0 on separate hosts", with a coordinator whose `host` is a DNS name, and workers that joined on its machine. Release 0.5.0 trained.
- **Cause:** a joined worker reports an IP address, and the leader compared hosts as text.
- **Fix:** a coordinator looks up its own `host` at its start, and workers at those addresses show no further host. Until the lookup succeeds, commits wait.
- **Rejected:** letting the worker report the coordinator's name. Beside a worker with the IP address, it would count as a second server.
- **Test:** `test_workers_that_join_on_the_named_host_of_the_only_coordinator_train`.
- **Cost:** one lookup. A fleet file that spells one machine in two ways still describes two hosts, and `status` names the remedy.
