# `safe-to-stop` missed a cut between two etcd members

- **Found by** the independent test of operator tools.
- **Showed as** 35.1 s without a commit after an approved stop.
- **Cause:** etcd reports dropped packets only after about 30 s.
- **Fix:** a link counts if data arrives on it after the request.
- **Cost:** the command takes up to about 6 s instead of 4 s.
- **Test:** `test_etcd_member_is_unsafe_to_stop_after_peer_link_drop`, `test_peers_are_heard_with_each_etcd_version`.
