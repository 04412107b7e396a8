# A removed worker's key stayed valid if its name was used again

- **Found by** an independent test of provisioning.
- **Showed as** the removed directory becoming a holder, 10 s after `obsolete-keys.toml` was copied.
- **Cause:** a removed key is revoked once its name has left its stage, and the new worker kept that name in one.
- **Fix:** a removed key whose name has another key counts as replaced. `init --update` applies that to the fleet file's names, also after a change of role, and the leader to names that have joined with a token.
- **Test:** `test_key_of_a_moved_directory_is_withdrawn_after_an_update`, which had expected the key among the removed ones.
- **Cost:** none.
