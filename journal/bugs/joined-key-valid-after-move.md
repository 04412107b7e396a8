# A joined key stayed valid after its name moved to the fleet file

- **Found by** reading the manual.
- **Showed as** two valid keys for one name.
- **Cause:** `init --update` knows no joined keys, and the leader did not learn of the new one.
- **Fix:** `init --update` records the key id of each added or reissued name. While that key is neither revoked nor removed, the leader revokes the name's joined key and forgets it.
- **Rejected:** the names in `coordinator.toml`. They have no order, so a leader with an outdated file would revoke a worker that has since moved from the file to a token.
  A key id has one: that move removes the key first. A cutoff time would depend on the clocks of two hosts, and add an entry for every new name.
- **The same mistake:** a joined worker whose name the coordinator's configuration had at its start was refused its new key in a renewal. The stored key now decides.
- **Tests:** `test_move_to_the_fleet_file_ends_the_joined_key_but_no_later_one`, `test_worker_that_left_the_fleet_file_renews_its_joined_key`.
- **Cost:** one revocation for each move.
