# `init --update` forgot a moved directory's key

- **Found by:** The independent tests, as a lead.
- **Symptom:** After a worker's directory was moved away and its entry changed, a reissue or removal withdrew only the second key.
- **Cause:** The update issues a key for an absent directory, and `key-ids.toml` kept one id for each name.
- **Fix:** It keeps all ids of a name, and is written before any key is issued. An unknown key gets a cutoff. The update itself revokes nothing, since the node still runs with the first key.
- **Test:** `test_key_of_a_moved_directory_is_withdrawn_after_an_update` in `tests/provisioning/test_client_access.py`.
- **Cost:** The values of the unreleased `key-ids.toml` are lists. The first update of an earlier release's fleet can take 1 s more.
