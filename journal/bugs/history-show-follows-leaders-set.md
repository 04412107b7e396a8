# `history show` missed a coordinator that the leader does not name

- **Found by** an independent test, as a lead: a coordinator that only the abandoned history had added was not listed.
- **Cause:** a client replaces its coordinators with the leader's set, and stops searching once it has found the leader.
- **Fix:** `history show` and `history choose` ask every coordinator that `client.toml` or any coordinator names.
- **Test:** `test_history_lists_a_coordinator_that_the_leader_does_not_name`, on real processes. It gets that state from a removal and an older `client.toml`.
- **Cost:** a removed coordinator that still runs can be listed.
