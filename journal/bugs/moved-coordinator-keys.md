# A moved coordinator's old keys stayed valid

- **Found by** the independent test of the fixes to coordinators.
- **Showed as** an old host whose etcd key worked on all three members after the move.
- **Cause:** only removed and reissued names had their keys revoked.
- **Fix:** `init --update` records the host of a changed coordinator's etcd keys, and the end of `change-coordinators` revokes those of other hosts. Revoking all earlier keys was rejected: after an undone move, the first host still runs with them.
- **Open:** the old host's key for the fleet stays valid, by the code and `test_move_revokes_the_node_key_of_the_old_host`. No fix was attempted, for lack of time.
- **Test:** `test_move_revokes_the_etcd_keys_of_the_unused_host`.
- **Cost:** after a move, the operator copies the list and restarts the etcd members.
