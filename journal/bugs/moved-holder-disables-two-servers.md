# Steps committed on one server after a holder moved

- **Found by** the independent test of the core.
- **Showed as** five commits with both voters on one host, after `init --update` had moved one holder to the other's host while the spare was down.
- **Cause:** the leader looked up the head's voters at their present addresses, so the stage counted as one that had never had two hosts.
- **Fix:** a member's record keeps the host that it has left, and the head at that time.
- **Test:** `test_holder_that_moves_to_the_other_holders_host_commits_nothing` in `tests/simulation/test_shared_hosts.py`.
- **Cost:** two more fields in `data/membership`, which earlier releases ignore. Such a stage waits for a second host.
