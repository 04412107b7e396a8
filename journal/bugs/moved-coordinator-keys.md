# A moved coordinator's old keys stayed valid

- **Found by** the independent test of the fixes to coordinators.
- **Showed as** an old host whose etcd key worked on all three members after the move.
- **Cause:** only removed and reissued names had their keys revoked.
- **Fix:** `init --update` records the host of a changed coordinator's etcd keys, and the end of `change-coordinators` revokes those of other hosts. Revoking all earlier keys was rejected: after an undone move, the first host still runs with them.
- **Second fix:** the old host's key for the fleet stayed valid. Its id is now recorded by host in the same way, and the end of the change adds it to `obsolete-keys.toml`:
  `test_move_revokes_the_node_key_of_the_old_host`, `test_undone_move_revokes_only_the_node_key_of_the_unused_host`.
- **Third fix,** found by the independent test of the first: a move did not say that an earlier release's unrecorded etcd keys stay valid, since the new keys filled the empty record.
  The record now has a host for them: `test_move_reports_the_unrecorded_etcd_keys_of_the_old_host`.
- **Test:** `test_move_revokes_the_etcd_keys_of_the_unused_host`.
- **Cost:** after a move, the operator copies both lists and restarts the etcd members.
